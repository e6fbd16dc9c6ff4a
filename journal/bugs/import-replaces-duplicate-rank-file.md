# An import replaced the second file of a rank

- **Found by** an independent test.
- **How it showed.** Beside an equal `X.0.et`, `--overwrite --output X.0.et.gz` exited with 0 and replaced that file.
- **Cause.** The [list of the inputs](import-replaces-chakra-input.md) was made after the equal copies had been dropped.
- **Fix.** The list has every file that was found.
- **Test.** `ImportOutputTest.test_the_copy_of_a_ranks_file_is_not_replaced`.
