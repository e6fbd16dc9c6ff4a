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
