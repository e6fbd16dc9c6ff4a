# A narrow MTU black hole drops batched control packets

- **Found by** an independent test of the clients (`udp-black-hole-narrows-again`).
- **How it showed.** On three planes with a timeout of 1.5 s, a black hole that narrowed from 1,450 to 576 bytes timed out writes between live peers in 4 of 12 trials.
- **Cause.** A datagram held up to 19 queries or replies, about 1,260 bytes. The black hole dropped them, so no loss was reported, and only a loss starts MTU probes.
  The evidence is the finder's control, which passed control datagrams, and the effect of the fix; no trace was taken.
- **Fix.** While a peer has the result of a route search, which both ends have after a stall, a control datagram holds at most 5 packets: the size of the smallest fragment.
- **Test.** `ControlDatagramTest.FitsTheMinimumMtuAfterARouteSearch`, which fails without the fix.
- **Cost.** More control datagrams for two timeouts after a stall. Through a port of 10 Mbit/s, 128 senders have no failure in 8 runs before and after.
  384 senders have 660 to 686 before and 660 to 696 after (5 runs each).
- **Open.** With the fix, 1 of 142 trials failed, on a loaded machine. Its records were not kept, so the kind of failure and its cause are unknown.

## The remaining failure

No trial failed again, but their times showed the cause. The first black hole took 90 ms to cross and the narrower one 0.4 to 6.1 s (61 trials, median 1.4), where a stall of 3 s fails a write. Three delays added up:

- Replies from before the narrowing made the first round of probes succeed. A series now starts without them.
- The interval between rounds stayed at the 320 ms that the first discovery had reached. It now restarts.
- Batched queries were dropped until a route search, a third of the timeout later. They now always fit the smallest fragment.

With all three the median is 0.18 s and the longest of 63 trials 1.6 s, at a load of 60; at a load of 35, 488 trials took 0.05 to 0.33 s. Tests: `PathMtuDiscoveryTest.FirstLossFindsBlackHoleThatHasNarrowed` and `BlackHoleTest.CrossesOneThatNarrowsAgain`.
