# A rolling change of `--join` lost the confirmed faults

Found by an independent test.

## Symptom

The coordinator's machine was lost. Workers that share a state directory were restarted in turn with the replacement's address. It started a new run, and exited 0 without the fault. 0.4.0 recovers it.

## Cause

The first worker reported its neighbor's lock, so the run counted as live elsewhere. Nothing cleared that when the neighbor joined too.

## Fix

An offer names the voters of its files, and the survey keeps each voter's latest state. A run is live elsewhere only while some voter is locked, and most are not known to be unlocked.

A second independent test lost the fault again, with one voter lost and the others restarted 35 s apart: the run had started as a concurrent one by then. The cause behind both was that `OLD,NEW` counted as another `--join` than `OLD`. A list that contains the stored one now continues its runs, so the replacement waits for their majority. The voters' states still decide if the old address is dropped. A third test lost the fault that way, so a run that some voter has left is no longer stored as concurrent: when most have followed, the new run exits with status 3. It also showed that a longer list hid the locks of a live run, and took it over: those count again while no worker has left.

A fourth test took the live run over after it had lost one worker, with a lower `--expect-workers`. The neighbors' locks are now reported in that case too, and forbid continuing without a quorum: the second coordinator waits, and exits with status 3. Treating the run as concurrent whenever a locked record is newer than the unlocked one passed that test as well, and was dropped: a worker that is killed during a write has an older record too, and its replacement would start without the faults.

## Test

`test_workers_of_one_machine_get_another_address_in_turn` and the next four in tests/system/cli/cluster_directory_history_test.py, and `RecordSurveyTest.ARunIsNotLiveOnceMostVotersHaveLeftIt`.
