# A test of extended rows raced the first checkpoint

- **Found by** repeating the resume tests with ThreadSanitizer on a loaded machine: 1 of 5 runs failed.
- **How it showed.** `test_a_run_whose_rows_are_extended_keeps_its_whole_steps` got status 0, and expected 3.
- **Cause.** The test was wrong. The end of a step reports another program's row, but a checkpoint truncates the file to its committed rows, after which the run is correct.
  So the first step had to end within the checkpoint interval of 100 ms.
- **Fix.** The test's interval is an hour. Its assertions are unchanged. With a worker that is paused for 40 of every 44 ms, 20 of 20 runs ended with status 0 before, and 0 of 35 after.
- **Wrong guess.** That the first record was saved after the log's "listening at". An interval of 1 ms alone did not reproduce it in 10 runs: the step must also outlast the checkpoint.
