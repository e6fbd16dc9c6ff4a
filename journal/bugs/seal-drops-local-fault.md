# A copy's seal removed a fault that local workers had confirmed

Found by an independent test.

## Symptom

A directory got a fault under `--workers`, and its copy finished on a cluster with another. The first then resumed on that cluster, and exited 0 without its own fault. 0.4.0 keeps it.

## Cause

A seal of another lineage is reopened if it lacks a fault of the directory. That test read the directory's vote, and a coordinator without `--listen` stores its faults only in the run's record.

## Fix

The test reads the run's record. Such a coordinator also removes the directory's vote before it stores a fault, so that the directory no longer belongs to the voters' lineage. That costs the tie-breaking vote at the next resume on a cluster.

## Test

`test_the_seal_of_a_copy_removes_no_fault_that_local_workers_confirmed` in tests/system/cli/cluster_directory_history_test.py.
