# The limit of a stall ignored senders that posted during it

- **Found by** an independent test of the core: `core-p4-stall-limit-ignores-later-senders`.
- **Symptom.** A healthy 512-to-1 incast on one plane of 25 Gbit/s, at 1.02 times the fair share, was `broken` in 4 of 6 seeds with 50 us of jitter. The limit was 1,597 us, against 27,263 without jitter.
- **Cause.** The connections were counted only at the stall's start.
- **Fix.** The limit uses the mean share during the stall if that is lower, for the ports and for the leaf's links. All six seeds hold. The counts of the surveys of
  [slow ACKs](incast-verdict-slow-acks.md) and [leaves](incast-verdict-leaf-capacity.md) are unchanged, planted defects included.
- **Not chosen.** The largest or the mean count would let a brief crowd excuse a long stall.
- **Test.** `StallLimitCountsConnectionsThatPostDuringTheStall` in `metrics/incast_test.cpp`.
