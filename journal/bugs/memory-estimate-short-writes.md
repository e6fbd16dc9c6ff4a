# The memory estimate was half the peak for many short writes

- **Found** while [the address space of workers](address-space-limit-divided.md) was measured: an all-to-all of 1 KiB on 512 hosts has a peak of 1.7 GiB in one process, and had an estimate of 829 MiB.
- **Cause.** The terms for packets in flight assume full stripes, but each write has its own. Nothing counted the records that the P4 verdict keeps of an incast's writes.
- **Fix.** 460 bytes for each further stripe in a round trip, and 450 for each write to an incast's receiver. On the 32 runs of the first fit, the estimate is 0.83 to 1.28 times the peak; it was 0.39 to 1.24.
  An incast of 180,000 writes has 125 MiB for a peak of 111; it had 38. The main job keeps its 31.3 GiB.
- **Not chosen.** Counting all of a NIC's writes would overestimate rounds, windows, jitter and post intervals. The term takes only those that one block posts together, and none of a list.
- **Tests.** `EstimateTest.ShortWritesCountAsStripes`, `SlowMemoryEstimateTest.test_incast_of_many_writes`.
- **Incomplete.** An independent test found that a later long write dilutes the mean size: 217 MiB for a peak of 740. A block with a `window` and concurrent blocks are also too low. Those are [fixed separately](memory-estimate-mixed-blocks.md).
