# A refused thread of the pipeline ended the run

Found by an independent test of 0.4.0.

## Symptom

With `ulimit -u` two above a worker's usual thread count, `--pipelining auto` ended the run with status 3. `off` finished.

## Cause

The pipeline required its own threads. So did the machine's probe, the prefault and the storing of a checkpoint.

## Fix

A pipeline that is refused a thread releases the others, and runs its halves on the owner's thread. All owners still exchange the same messages, and `auto` then measures that mode as slower.
The probe and the prefault are omitted, and a checkpoint is stored on the owner's thread.

## Test

`SlowPipelineLimitTest.test_workers_finish_without_the_threads_of_a_pipeline`.
