# `spray fuzz --output` replaced an earlier scenario

- **Found by** reading the code for the mistake behind `operator/user-files-removed`. It needs a failing seed, so it was not shown on the program.
- **Cause.** A failure was saved in `seed-N` whatever that held, such as a scenario that the user had edited.
- **Fix.** It takes a new directory, and prints its name.
- **Test.** `WriterTest.ANewDirectoryReplacesNoFile`.
