# Short writes missed P4 beside a dead port, between pods, and without trimming

- **Found by** independent tests (the pods, and no trimming), and by `survey_incast.py`.
- **How it showed.** The p99 was up to 7 times the fair share on the default fabric, 3.7 times over 125 us core links, and 4.2 times for first writes without trimming.
- **Cause.** Only a timer that allows for full queues found the loss. A trimmed sibling or a busy NIC made it later still, and the retransmission could take the dead plane or the full queue again.
- **Fix.** [Route checks](../route-checks.md), which have the counts and the cost.
- **Test.** `ShortIncastTest`, `MixedIncastTest.SilentlyDroppedFirstWritesFinishInTimeBeforeLargeOnes`.
