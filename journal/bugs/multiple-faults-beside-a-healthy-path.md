# Several faults stall or fail writes that have a healthy path

The first case is [fixed](../open-promises.md), and its test is `SlowMultipleFaultTest`. The second is [fixed](slow-route-delays-first-probe.md).

- **One live spine.** An independent test of the core found timeouts with entropy labels. With 31 of 32 spines dead, seed 1 had 50 failed writes of 240 before 9c0ba3c. It now has none, but takes 95 ms; seed 4 still has one. That connection sent 5,242 probes without a reply in its last silence. Presumably a label must hash to the live spine in both directions, as one in 1,024 does. No fix was tried.
- **Three faults in one of two planes.** A paired survey of 3,458 jobs, 2855399 against ba8e316, had 12 jobs over 1.3 times as fast, 3 as much slower, and none that newly fails.
  The worst of the 3 is a regression: its last step takes 12.2 ms instead of 0.65, about twice the delay of its delayed spine.
