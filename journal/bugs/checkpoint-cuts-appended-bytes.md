# A checkpoint deleted bytes that another program had appended

- **Found by** an independent test.
- **How it showed.** The run exited with 0 and no message.
- **Cause.** Only the end of a step compared the file's size; every truncation removed any excess.
- **Fix.** A row file knows how many bytes it has written. A checkpoint stops the run if there are more, and the summary saves them as cut rows.
- **Test.** `DirectoryTest.ACheckpointKeepsBytesThatAnotherProgramHasAppended`.
