# Resumes filled the disk with copies of the rows

- **Found by** an independent test.
- **How it showed.** After a full disk, 12 resumes and an `--overwrite` failed on a disk of three times the results.
- **Cause.** Each resume started another copy of the rows after the checkpoint, and only a finished run removed them.
- **Fix.** A failed copy is removed, no copy is made that an earlier one contains, and one that the file contains is dropped. `--overwrite` resolves them first.
- **Test.** `ResumedRunTest.test_repeated_resumes_hold_one_copy_of_the_rows`, `DirectoryTest.AFullCopyOfTheCutRowsReplacesAPartialOne`.
