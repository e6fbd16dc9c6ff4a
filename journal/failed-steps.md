# A failed step has no time

**Problem.** A step ended with its last completion, failed or not, so a shorter timeout gave a shorter step. One NIC that is down for
5 s of a 30-step all-reduce on 16 hosts gave a `step_ns.p99` of 10 ms, 100 ms or 4.8 s with timeouts of 10 ms, 100 ms and 30 s.
The first two runs lose 16 steps and the third none, but every table and chart ranked it last.

| Option | The three p99 | Why not |
| --- | --- | --- |
| Leave failed steps out | about 0.4 ms, 0.4 ms, 4.8 s | The failing runs look better still |
| Charge them the ideal time | 4.8 s for all three | Never for a permanent fault, and a short outage that fails a write gets a short time |
| Sort them last (chosen) | failed, failed, 4.8 s | |

`StepResult::get_duration` returns `kNever` for a failed step, which sorts after all other values. Every ordering and
statistic of steps, blocks and sweeps reads that one value. A mean over a failed step is `null`.

**`steps[].slowest_ns` keeps its number.** I first meant to make it `null`. It is documented as the time to the last completion, scripts
compare it with writes.csv and with the next step's start, and both stay true in a failed step. It is a record, beside `failed_writes`;
nothing ranks by it. `writes.completion_ns` also stays, as the distribution of the successful writes. The console now says so, and the
chart's curve ends at the share that succeeded.

**Sweeps** derive the order from each step's `failed_writes`, so resumed runs of earlier releases rank correctly without recomputation.
