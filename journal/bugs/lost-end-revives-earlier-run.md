# A run got the faults of its finished predecessor

Found by the voting campaign, seed 9306.

## Symptom

Two jobs had one scenario and directory name. A worker returned from a backup, and missed the first job's end. During the second job the only other worker lost its disk, and then the coordinator was replaced. The second job finished with three faults of the first.

## Cause

The second job's first coordinator had seen the end, and ignored the stale record, but stored nothing about it. Its successor saw only the stale record, took it for a lost run that this one replaces, and adopted its faults.

## Fix

A run that sees both the end of another run and an unfinished record of it stores the epoch of that end, and takes no fault from the run's records up to it.
An independent test of that showed the same for a run that the ended one had discarded, which is now listed too.
The first version listed only the run, without an epoch. Another independent test then lost confirmed faults: a discarded run can continue from its own directory, and its later records count.

Listing every ended run would also cover a stale worker that first joins after the end's loss. It was rejected: the records of N jobs would grow with N squared, and every supervised run would leave an end record. That worker cannot be told from the late holder of a lost run.

## Test

`SlowEarlierRunTest.test_the_next_run_gets_no_fault_after_the_loss_of_the_end`, `..._of_a_discard`, and `test_a_run_that_has_continued_after_its_discard_keeps_its_faults`.
