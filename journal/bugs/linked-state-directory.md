# A linked `.cluster/state` lost other runs' files

- **Found by** an independent test of the operator's tools.
- **How it showed.** With `.cluster/state` linked to a directory that several runs use, `--overwrite` removed every checkpoint image and spooled result there. So did `--resume`, and the end of a run or a sweep.
- **Cause.** `remove_local_images` listed the directory through the link, and took each name of that form for this run's.
- **Fix.** Behind a link at `state` or `.cluster`, only a run that has just finished removes images, and only those with its id. A resume does not, because a copy still has its original's id at that point.
- **Rejected.** Removing the link, as 0.2.0 did: the next run's images would then go to the disk that the user has avoided. Removing nothing: local workers are killed at the end, so each run would leave its last checkpoint.
- **Cost.** An unfinished run that is overwritten leaves its images behind the link, as it does in a `--state-dir`.
- **Test.** `LinkedStateDirectoryTest` in `cli/user_files_test.py`.
