# Ideal time and recovery time

## Ideal time

[Dependencies, added delay and each block's ideal](dependent-ideal-time.md) came later.

A step that beats its fault-free ideal fails the run, so the bound must be a true one on every
scenario. Two simpler formulas are not.

**Always add the round trip between leaves (8 us).** That gives 1,360, 5,461 and 349 us for the
all-to-all and the two incasts. But those receivers also have senders on their own leaf, whose bytes
arrive 2 us earlier and whose ACKs return 2 us sooner. The bound uses the shortest round trip among
the writes of the resource's last busy period, and gives 1,356.5, 5,456.6 and 344.8 us. The
permutations (18.6 and 178.4 us) are unchanged.

**Add (rounds - 1) one-way delays to every NIC and leaf of a ring.** With contiguous placement three
hops in four stay inside a leaf, so 4 us a round can be beaten, and other traffic can fill a NIC's
gaps. Instead each NIC follows its round-0 data around the ring, hop by hop, which is linear in the
rounds. The exact dependency graph is quadratic for each NIC, and is tighter only with drawn sizes.
gray-ring.toml gets 939.6 us where the simple formula has 941.6.

A mistake that random scenarios found, in seed 2,201 of a sweep: round *r* was released at its own
host's jittered start plus *r* one-way delays. A late host has already received the earlier rounds and
posts them at once, so a correct run beat the bound and failed. The release is now the later of the two,
and 12,000 seeds pass.

Each leaf serves its demands in start order against a piecewise-constant capacity, and the step takes
the maximum. For the main job that costs 41 CPU-seconds (1.3 s on 32 cores), 60% of it in enumerating
the traffic plan. A closed form for each pattern would be quicker and would not cover skew, lists,
jitter or several blocks.

Evaluating all 67 million connections is unnecessary. Unless both ends have faults of their own, a
connection can exceed its NIC's bound only by the longer round trip, so one test of the NIC's largest
connection at its latest start rules out the rest.

## Recovery time

| Option | Verdict |
| --- | --- |
| Compute it from `throughput.csv` | Depends on `bin` and `watch_nics`, and 1 us bins for 131,072 NICs are 800 million rows |
| Credit bytes to their sender too | Needs a time series for each sender across leaves. A sender's loss of capacity shows at its receivers anyway |
| A ring of twenty 1 us slots for each receiver, judged as each slot closes | Chosen: one comparison for each packet |

The allowed goodput must include the senders' side: when a sender loses a port, its receiver's own
capacity is intact but 7/8 is all it can get. Computing it walks the receiver's incoming writes, so it
is done only for a window under 85% of the line rate, and cached until a fault changes.

The first version updated every judged fault for each failing window. On the main job scaled to 1,024
hosts, where ten faults overlap, that cost 10 ns a packet. Only a fault's last failing window matters,
so a receiver now keeps one time and commits it when a fault starts or ends.

By its definition a permanent fault is blamed for every later dip: in step.toml a flapping link read
1,720 us, and 0 us when judged only until the next fault. Both are reported, as `recovery_ns` and
`isolated_recovery_ns`. The last dip is often in the step's tail, when a receiver's remaining senders
are busy with others. Testing the unsent bytes at a window's end, and not its start, hides only 25 us of
that, so the stricter reading stays. A test recomputes `recovery_ns` from 1 us throughput rows and gets the same value.

### The end of an all-to-all

The mean over all senders was wrong once some had finished. With one of two ports dead, a sender outlasts the others and gives each
of its seven peers 7% of the line rate, all that it has; the receiver was still held to 93%. The limit is now also capped by what the
unfinished senders offer. That needs one bit for each incoming write, and is recomputed only when a window fails against the cached value.

The sender's side is estimated from the plan, since its progress is on another leaf. `tests/checker/failover_judge.py` has the exact rule, and
found 43 misses in 240 fabrics where this one found 41.

Rejected: testing the unsent bytes at a window's end, as for a fault's end. The threshold is one window so that a window that
starts there can be filled; moving it would only hide misses. Bytes in queues therefore still count as unsent, which is stricter than the definition.
