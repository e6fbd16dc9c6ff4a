# The ideal time was no lower bound

Found by independent tests of the results and of the transport, and by `spray fuzz` (seeds 140659, 477372 and 721908).
Scripts: `results/ideal-above-actual-time` (slowdown 0.830, now 1.118) and `transport/ideal-time-above-result` (0.940, now 1.005).

## Causes and fixes

The scripts show the first two. The others came from asking, for each term of the bound, which packet could escape it.

| The bound assumed | Why that is wrong | Now |
| --- | --- | --- |
| Every link meets a byte at the instant at which it is sent | An outage at the receiver can end before the first packet arrives | A resource serves a demand from its lead time on |
| The last byte pays the delay of every link | It may have passed the earlier links already, and wait in the bottleneck's queue | Earlier links count only for a fault that precedes the demand |
| Delays and outages add up | A delayed packet misses the outage | Where the capacity changes, only the way from the resource counts |
| A connection has, at each instant, the lesser of its two ports | The queues between them bridge a slow period | Each plane uses one end throughout |
| An outage takes effect at once | A packet on the wire arrives, and a stopped host's ports drain | `ResourceFaults` shortens each outage |

A throwaway survey of tiny jobs with one to three brief faults found a slowdown below 1 in 21 of 2,000 runs before the fix, and in 1 of 8,000 after it: a delay
fault spares the packet on the wire too. With that, it found none in 20,000.

A host that stops is assumed to have emitted at most one round trip of data. That follows from the transport's pacing, not from the fabric model.

## Cost

A flap whose outages are shorter than one packet no longer counts, since every transmission could start between them. A dead plane counts
2.7 us earlier at the receiver, which raises the bound by 0.4 us on the default fabric. Random losses still count by their expectation:
a strict bound would have to ignore them.

## Tests

Six new tests of `IdealTimeTest`. `spray fuzz` required the bound only of runs whose faults were all delays; it now does of every run without random losses.
