# The sender's shortcuts and tables

**Problem.** The sender took a third of the main job's time: `poll_data`, `handle_ack`, the endpoint's timers, the NIC's ports, and the prefetches of four tables. No function
in it had more than 1.5%. The aim was half of that, with equal digests. **It takes about 0.65, and the job 0.86 to 0.92.**

## How it was measured

meridian.toml with 512 hosts and a spine that is dead from 40 us, between windows 80 and 200, on a loaded Emerald Rapids. Builds have LTO and PGO unless stated. Ratios of CPU time come
from programs that take turns window by window on one core. They vary by 3% between runs, so small gains are shares of `perf` samples, or callgrind's instructions for a stripe and its ACK.

| Instructions | Before | After | Estimated minimum |
| --- | --: | --: | --: |
| `poll_data` | 1,510 | 1,065 | 500 |
| `handle_ack` | 1,080 | 650 | 400 |
| `NicPortGroup` | 620 | 430 | 150 |
| The rest of `run_due_events` | 450 | 365 | 100 |

## What was kept

| Change | Gain |
| --- | --- |
| An all-to-all's connections and writes are stored in the order of their turns | 0.98 as a prototype without PGO; measured here only with the next row |
| Shortcuts for a plain stripe and a plain ACK (`sender_plain.cpp`), and one cached deadline for the rare timers | 0.88 with the row above, in one run |
| A plain stripe's record is filled in place, and a changed link advertisement stays on the shortcut | The store took 1.5% of the samples, and takes 0.7%. A fifth of the ACKs left the shortcut, and 4% do |
| The NIC's ports take a full stripe as four vectors, and one control packet without the general set-up | 190 instructions. With the row above 0.99, in one run |
| The scheduler's entry and the grant pacer are in the connection, and short lists of retired links are not prefetched | Prefetching falls from 15.0% of the samples to 11.4%. 0.95, 0.96 and 1.02 |
| The expiry queue is a list through the stripes' records | Releasing a stripe falls from 1.2% to 0.5% |
| So is their free list | 0.3% of the samples without PGO, which is within the noise |
| The seeds of background loss are hashed once | One multiplication a packet; not timed |

The shortcuts test the state once, before they change anything, and call the same functions for all arithmetic. `DeterminismTest.PlainSenderDoesNotChangeResults` compares them with the general
paths. They are off with paced uplinks, trains, entropy labels, few spines, another controller or a host network, and while a component has a penalty.

The order of the table must not reach a result. So every heap of connections breaks ties by the order in which they were opened, which fits in the connection's padding. The prototype
had missed the probe timers and the core pacer, and had counted the unused entries as open writes.

One dependence on that order remains, which an independent test found: `SilenceProber::record_reply` records a reply on a connection that was never silent only if one with a higher index has been.
Results still depend on the scenario and the seed alone, but a job with many silent peers, such as the field job with 512 hosts and short writes, has another digest than before the table was ordered.

Other jobs, in one run each: the field job 0.96 twice and 1.00 once, step.toml with 32 hosts 0.91, permutation.toml 0.93, all-to-all.toml 0.97, and incast.toml, moe.toml, roce-incast.toml and entropy labels 0.99 to 1.00.
The field job sends about a sixth of its stripes on the general path, judged by its samples.

A connection and its write still take 200 bytes. The connection table has one spare entry in 128. A controller other than that of grants leaves the pacer's 16 bytes unused.

## What failed

| Attempt | Result |
| --- | --- |
| The header built from words, in four vector stores, so that the driver's copy is forwarded | 130 instructions against 116, and no fewer samples |
| Prefetching the next turn's connection and write into L1 | 0.4% fewer, 0.5% more and 0.4% more samples |

## What stands in the way

A plain stripe has no large part left: 195 instructions finish its turn, 150 test its conditions, 125 pace it, 115 fill its header, 95 pace the ports and 90 record it. Its share of the time equals its share
of the instructions. The turn and the pacing are floating-point expressions whose rounding decides the digest, so they cannot be cached or simplified. The write stays in its own pool, since a
connection can have any number of writes, and records name them by index.

## The wrong guesses

- **The scheduler's heap is a large cost.** It is in the first round only, which the first profile had measured.
- **A shortcut would halve `poll_data`.** Dispatch and rare cases were only 30% of it.
- **Skipping the prefetch of short link lists is free.** With 16 leaves every peer has a list, and its searches then miss the cache, for 0.5% of the samples. At full size few peers have one.
