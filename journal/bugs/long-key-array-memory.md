# A long key exhausted the memory

- **Found by** an independent test.
- **How it showed.** A scenario of 300 kB took over 3 GiB.
- **Cause.** Each element of an array has a copy of its key, and of its location, which for `--set` was the whole argument.
- **Fix.** A key may have 100 bytes, and such a location is cut at 200.
- **Test.** `LimitsTest.ALongKeyIsRefusedBeforeItsElementsCopyIt`.
