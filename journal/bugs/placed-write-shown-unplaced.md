# writes.csv showed a placed write as never placed

The project's own records listed it, and an independent test of the results reproduced it: `results/known-C11-delivered-after-sender-crash`.
A sender crashed while its only packet was in flight. throughput.csv had the bytes, and the row had no `placed_ns`.

The two halves of a write were joined when the sender's completion reached the receiver's leaf. Whatever arrived after the completion was left out on purpose,
so that the record did not depend on the window in which the halves met.

The checks still run at that moment. The record of a failed write is now made at the end of the step, which is as deterministic. That keeps 48 bytes for each
failed write until then, and changes the digest of a run in which a packet outlives its write.

Test: `cli/outputs_test.py`, `test_write_that_arrives_after_its_sender_crashed_is_shown_as_placed`.
