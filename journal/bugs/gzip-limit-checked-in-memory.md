# A gzip file was refused only once 4 GiB were in memory

- **Found by** an independent test.
- **How it showed.** A file of 5 MB ended with status 3 under a limit of 3 GiB.
- **Cause.** The size was counted in the result.
- **Fix.** Past 128 MiB the reader only counts, and then expands the file again into one allocation. That file is refused at 139 MiB.
- **Cost.** A file above 128 MiB is expanded twice.
- **Test.** `InputLimitTest.test_a_gzip_file_above_the_limit_is_not_held_in_memory`.
