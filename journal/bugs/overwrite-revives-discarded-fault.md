# `--resume` brought back a fault that `--overwrite` had discarded

Found by an independent test.

## Symptom

`--overwrite --control` was stopped during its control run. `--resume` then finished with the discarded run's fault.

## Cause

A start without `--resume` stored its intent only at its election. A directory without progress counted as lost, and took the workers' run over.

## Fix

The run's record stores the wall time of such a start. A resume takes over only runs that have had a coordinator since.

A flag would have been wrong: if a successor on another machine has continued or started the run meanwhile, its confirmed faults must count. The comparison uses the coordinators' wall clocks, like that of two runs that have not seen each other.

The first fix also made such a run adopt no faults at all, and an independent test lost a later run's fault that a late worker brought. The workers' record now has the time, and only the runs before it are discarded.

## Test

`test_a_run_stays_discarded_if_its_successor_stops_before_the_election` and the next two in tests/system/cli/cluster_directory_history_test.py.
