# A failed import had replaced the graph

- **Found by** an independent test.
- **How it showed.** An import that could not write its node map exited with 2, and the earlier scenario ran the new trace.
- **Cause.** The files were replaced one by one.
- **Fix.** All are written under temporary names. The old scenario is then removed, and the new one gets its name last. Without `--overwrite`, a failure removes the new files.
- **Cost.** The old and the new files need space at once. A kill between the renames leaves no scenario.
- **Test.** `ImportOutputTest.test_a_failed_import_changes_no_file`.
