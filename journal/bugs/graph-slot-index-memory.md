# A large slot index exhausted the memory

- **Found by** an independent test.
- **How it showed.** A graph of 813 bytes took over 4 GiB.
- **Cause.** A program has an entry for every slot up to its highest, and only a used program needs a rank that lists them.
- **Fix.** The programs together may have as many slots as the file has bytes, which no file without unused programs exceeds. A bound by the node count would have refused programs that leave slots unused.
- **Test.** `InputLimitTest.test_a_slot_that_no_rank_can_bind_is_refused`.
