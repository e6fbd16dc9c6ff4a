# The memory estimate omitted `--control`

- **Found by** an independent test; it was a known issue without a test.
- **How it showed.** 100,000 steps have a peak of 249 MiB alone and 318 with `--control`. The estimate was 257 for both.
- **Cause.** The same process first writes and parses the control's summary. The excess grows with that file, and not with the fabric: an all-to-all on 128 hosts has 139 and 142 MiB.
- **Fix.** `spray run --control` adds a fifth of the terms for steps and faults. In eight runs with many steps, chains of blocks or faults, the control added 7 to 29% to the peak.
- **Test.** `test_a_control_run_counts_towards_the_estimate` in `cli/memory_test.py`.
