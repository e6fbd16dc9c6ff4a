# `busbw` counted the drawn sizes of a smaller last group

- **Found by** an independent test, as a lead: `busbw` 3 to 6% low.
- **Confirmed,** and the error has either sign. An all-to-all of 10 kB to 4 MB on 7 hosts in groups of 4 had a `busbw` and an `algbw` that were 13% too high.
- **Cause.** The payload of a rank in a full group was the block's mean write size times that rank's write count. The mean included the last group's writes, which have the same mean only if the size is fixed.
- **Fix.** `TransferTimer` adds up the bytes that the senders of the full groups post. Blocks with a fixed size and no skew keep their figures.
- **Kept.** The time is still that of the slowest sender of any group, so that a fault in the last group shows.
- **Cost.** 8 bytes for each NIC in each block.
- **A regression of the first version.** It divided by the group size of a list too, which is 0 in the block that `LoadSharingTest` builds without the parser.
- **Test.** `test_drawn_sizes_of_a_smaller_last_group_do_not_count` in `cli/bandwidth_test.py`, which computes the payload from writes.csv.
