# A rolling change of `--join` lost the confirmed faults

Found by an independent test.

## Symptom

The coordinator's machine was lost. Workers that share a state directory were restarted in turn with the replacement's address. It started a new run, and exited 0 without the fault. 0.4.0 recovers it.

## Cause

The first worker reported its neighbor's lock, so the run counted as live elsewhere. Nothing cleared that when the neighbor joined too.

## Fix

An offer names the voters of its files, and the survey keeps each voter's latest state. A run is live elsewhere only while some voter is locked, and most are not known to be unlocked.

A second independent test lost the fault again, with one voter lost and the others restarted 35 s apart: the run had started as a concurrent one by then. The cause behind both was that `OLD,NEW` counted as another `--join` than `OLD`. A list that contains the stored one now continues its runs, so the replacement waits for their majority. The voters' states still decide if the old address is dropped. A third test lost the fault that way, so a run that some voter has left is no longer stored as concurrent: when most have followed, the new run exits with status 3. It also showed that a longer list hid the locks of a live run, and took it over: those count again while no worker has left.

## Test

`test_workers_of_one_machine_get_another_address_in_turn` and the next three in tests/system/cli/cluster_directory_history_test.py, and `RecordSurveyTest.ARunIsNotLiveOnceMostVotersHaveLeftIt`.
