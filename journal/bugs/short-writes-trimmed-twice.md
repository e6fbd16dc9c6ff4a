# Short writes beside long ones took four times their fair share

- **Found by** an independent test.
- **How it showed.** In a 512-to-1 incast of short writes beside a few long ones, the p99 reached 4 times the fair share.
- **Cause.** A trimmed packet needs two round trips and a full queue: about 26.5 us for 64 bytes, whose limit is 24.3. No wait before the retransmission can meet that.
- **Fix.** The receiver's ACK allows the retransmission of a write of one stripe to use the switches' second class, up to 3/4 of that buffer. This changes the fabric model: the class carried only headers.
  A switch needs only a code point with a threshold of its own, and no new buffer. The baseline congestion controls never set it, and their digests are unchanged.
- **Result.** Misses in 200 new seeds: 49 to 0 for lone packets beside eight long writes, and 38 to 2 for random mixes.
- **Cost.** The mixes' slowdown goes from 1.044 to 1.046. Two header bits, which UDP never sets.
- **What failed.** A first window of BDP / 2 or BDP / 4 gave 21 and 25 misses of 60, against 16. Expediting every short retransmission also fixed the incast without trimming, but slowed pure incasts by up to 17%.
- **Test.** `SlowMixedIncastTest`, and `DeterminismTest.MatchesOracleWithExpeditedRetransmissions` for the switches and the exchange between workers.
