# A run without its record finished without a confirmed fault

Found by an independent test.

## Symptom

After a restore of the visible files, `--resume` refused the job's scenario. With the directory's scenario.toml, as the message advises, it exited 0 without the fault that was confirmed after the backup, although every worker had it.

## Cause

Nothing visible showed which faults were injected. They counted as the scenario's, so the run had another id and checksum than the workers' record.

## Fix

While the run is unfinished, a comment in scenario.toml has its id, its initial checksum and the number of injected faults. It counts only if the other faults give that checksum. It is removed before the summary, so that a finished run's files equal those of a plain run.

Rejected: to take trailing faults for injected ones without evidence restores a fault that the user has removed. To recognize the run by the workers' records would change the scenario after the election. A second visible file could disagree with scenario.toml after a partial restore. A directory of 0.4.0 has no comment, and still has the bug.

Cost: two tests that compared an unfinished run's scenario.toml byte by byte now omit that line.

## Test

`test_a_backup_of_the_visible_files_gets_the_later_faults` in tests/system/cli/cluster_directory_history_test.py.
