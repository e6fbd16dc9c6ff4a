# Resuming a copy of a run removed the original's checkpoint

- **Found by** an independent test of the operator's commands: `operator-copy-removes-originals-checkpoint`.
- **How it showed.** A copy of an interrupted run's directory is resumed on workers with the same `--state-dir`. The original then started again from time 0. Its results were right.
- **Cause.** The copy kept the run's id, by which workers name and remove images.
- **Fix.** A copy draws a new id. A checkpoint now carries the id of its images, so the copy still starts from the original's, and removes only its own.
  `.cluster/location` holds the directory's inode number and path. A directory is a copy if that path, or that inode after a rename of the directory or its parent, is another directory with the same run's record.
  A sweep takes a finished run's id from the run's result: a run with no step left never reported its new one.
- **Rejected.** A new id whenever the inode has changed: a restored backup and a directory moved to another disk would leak their images. Recomputing the copy from time 0: users copy a directory in order to continue it.
- **Limit.** If the original is out of sight (on another machine, or moved to another parent), or was started by 0.1.0 or 0.2.0, the copy is indistinguishable from a move, and takes the images over.
- **Cost.** One more small file, with its `fsync`, for each run with workers.
- **Tests.** `CopiedRunTest`, `CopiedSweepTest` and `CopiedCheckpointTest` in `cli/resume_test.py`.
