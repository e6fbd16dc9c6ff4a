# The first bursts of an incast stalled a connection behind deep buffers

- **Found by** an independent test.
- **How it showed.** With port buffers of 8 to 64 MiB, a connection of a healthy incast made no progress for several milliseconds.
- **Cause.** The first window is R + 2 D, so whole writes queued before any grant, and no trim ended the bursts.
- **Fix.** If D exceeds 32 R, a new connection sends two stripes until its first ACK.
- **Result.** Misses in 32 new seeds: 5 to 0.
- **Cost.** With such buffers, one round trip for each new connection: the first step of a 2 MB ring takes 38.5 us for 29.5, and the slowdown of the 32 incasts goes from 1.102 to 1.132.
- **What failed.** A pairwise exchange opens a connection in each round, and an independent test found its first step at 566 us for 326. Writes with a round now do not wait. A windowed exchange without that hint still does.
- **Test.** The two `SlowDeepBufferIncastTest.test_first_burst_*`, and `DeepBufferPairwiseTest`.
