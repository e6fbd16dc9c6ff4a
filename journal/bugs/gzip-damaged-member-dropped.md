# A gzip file was read only up to a damaged member

- **Found by** an independent test.
- **How it showed.** 100 of 1,000 writes ran, with status 0.
- **Cause.** `gzread` ignores what follows a member unless it starts with the magic number.
- **Fix.** The reader calls `inflate`, and allows only zeros after the last member.
- **Cost.** The compressed bytes are in memory while they are expanded.
- **Test.** `GzipTest`.
