# Resuming a copy of a run removed the original's checkpoint

- **Found by** an independent test of the operator's commands: `operator-copy-removes-originals-checkpoint`.
- **How it showed.** A copy of an interrupted run's directory is resumed on workers with the same `--state-dir`. The original then started again from time 0. Its results were right.
- **Cause.** The copy kept the run's id, by which workers name and remove images.
- **Fix.** A copy draws a new id. A checkpoint now carries the id of its images, so the copy still starts from the original's, and removes only its own.
  `.cluster/location` holds the directory's inode number and path. A directory is a copy if it has another inode number, or, as a snapshot does, if that path is another directory with the same run's record.
  A sweep takes a finished run's id from the run's result: a run with no step left never reported its new one.
- **First attempt.** It searched for the original at its path and under renames of it or its parent, so that a restored backup would leak no images. An original that had moved to another parent, or was on another machine, still lost its checkpoint.
  No search can show that an original is gone, so only the same directory now removes the images.
- **Replaced test.** `test_a_moved_directory_removes_its_images` simulated a move by a copy and a removal. That is indistinguishable from an original out of sight, so it required the bug. It now moves the directory to another parent, with the same assertion.
- **Rejected.** Recomputing the copy from time 0: users copy a directory in order to continue it.
- **Limit.** A run of 0.1.0 or 0.2.0 has no location, so its copy removes that release's images, which this one cannot use.
- **Cost.** One more small file, with its `fsync`, for each run with workers. A directory that is restored, or moved to another file system, leaves its earlier images in the workers' `--state-dir`, as a deleted run does.
- **Tests.** `CopiedRunTest`, `CopiedSweepTest` and `CopiedCheckpointTest` in `cli/resume_test.py`.
