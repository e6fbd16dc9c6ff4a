# Resuming a copy of a run removes the original's checkpoint (open)

- **Found by** an independent test of the operator's commands: `operator-copy-removes-originals-checkpoint`.
- **How it shows.** A copy of an interrupted run's directory is resumed on workers with the same `--state-dir`. The original then starts again from time 0. Its results are right.
- **Cause.** The copy keeps the run's id, by which workers name and remove images.
- **Considered, not built.** A new id for a directory whose inode has changed. A backup that is restored, or a directory that is moved to another disk, looks the same, and would lose its checkpoint and leak its images.
  A fix needs a checkpoint that reads the images of one id while the run writes another's, and an owner for the old ones.
- **Test.** `KnownIssueCopiedRunTest` in `cli/resume_test.py` is expected to fail.
