# A restored run leaves its earlier checkpoint images (open)

- **Found by** an independent test of the operator's tools: `operator-restored-run-leaks-images`.
- **How it showed.** After `cp -a out moved && rm -r out` and a resume, four images stayed in `--state-dir`. 0.2.0 leaves none.
- **Cause.** Since [the fix for copies](copy-removes-originals-checkpoint.md), a directory with another inode leaves the images to its original.
- **Why it is open.** The copy's files and the workers' are the same whether the original was deleted or is on another machine, so no rule can decide. Removing the images costs a living original its checkpoint; keeping them costs only disk space. A search for the original was tried in that fix, and failed.
- **Also rejected.** Opening the original by its file handle would show a deletion, but needs `CAP_DAC_READ_SEARCH` and the same machine. A hard link whose count shows it would have to be outside the output directory. Either would still cost a second copy of a deleted original its checkpoint.
- **Done.** The log of the resume names the files, which could not be told from other runs' before.
- **Tests.** `KnownIssueRestoredRunTest`, and `test_a_copy_names_the_images_that_it_leaves`, in `cli/resume_test.py`. The expected failure would also pass if that resume failed, so `test_the_copy_of_a_deleted_run_leaves_only_the_images_that_it_names` checks the rest. Each covers a run and a sweep.
