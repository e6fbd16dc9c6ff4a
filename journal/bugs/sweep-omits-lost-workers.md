# A sweep's log omitted the lost workers that stopped a run

- **Found by** one failure of `SlowSweepCampaignTest` in a full run of the checks.
- **Symptom.** With the coordinator cut off, the log said "keeps losing workers" and then "no worker is connected", but named no lost worker. The test restores the network only after such a line, so the sweep ended with status 3.
- **Cause.** The sweep queues a loss for the run's thread and then interrupts the run. That thread checked the interrupt first, and never took the queue.
- **Fix.** It reads the flag, takes the queue, and then acts on the flag.
- **Wrong guess.** That the quarantine of repeatedly lost workers had ended the sweep early. It had waited its five timeouts.
- **Test.** `test_a_run_that_ends_its_workers_does_not_end_the_other_runs` in sweep_test.py requires the line, and failed without the fix.
