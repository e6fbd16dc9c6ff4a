# Staggered probes exceeded the fuzzer's packet limit

- **Found by** `spray fuzz`, seed 503086. [An earlier fix](up-time-below-round-trip.md) caused it.
- **How it showed.** 240 writes of one byte through a flapping only plane took 1.1 million control packets instead of 58,000, and the same 186 failed.
- **Cause.** With a timeout of four round trips, the probe interval is far below one. On one plane, staggering made eight probes of each, and every one asked for seven held replies.
- **Fix.** An interval below half a round trip is not staggered: 0.28 million packets, and 0.20 million with [the restored progress timeout](progress-timeout-of-sixteen.md). Alone it changed no run's outcome among 300 with a flapping NIC and 300 with heavy loss.
- **What failed.** At most one staggered probe for each port also passes the seed, but 4 and 10 more of those runs had failed writes.
- **Test.** `RegressionTest.ProbesWithAShortTimeoutStayWithinPacketLimit`.
