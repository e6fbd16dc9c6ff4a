# The independent check after 0.3.0

## Problem

The store's record, the takeover, fencing, zones, the provider's failure policy and the served clock had only their authors' tests.
Parity, trains, drains, pods, the pipelined exchange, the survivors' replay and forecasts then landed within an hour. The checker wrote none of that code.
[tests/README.md](../tests/README.md) lists the promises; 67 to 72 were new.

## Method

| Question | Options | Choice |
| --- | --- | --- |
| How to partition two live coordinators | Loopback addresses and one filter; a network namespace for each machine | Namespaces on a bridge. On loopback, a cut-off worker keeps the connections that it opened, and every process is on the coordinator's machine |
| How to know which faults a run must have | Compare start times; give each injection its own probability | The probability. A confirmed fault must appear once, a refused one never, any other at most once |
| How to test parity | Chosen losses; random scenarios with real payloads | Random, with sizes around a packet's end, duplicates, crashes and wrapping sequence numbers. Each repeats on threads, on workers, with synthetic payloads or with other outputs |
| What a forecast is compared with | Its own benchmark's scenarios; a second generator | The second: flaps, pauses, drains and periods of 1 ms were where it erred |

The rows marked "once" used throwaway scripts.

## Counts

On one shared machine, on eleven builds from 3826fe29 to ffbd23a.

| Check | Recorded | Violations |
| --- | --- | --- |
| `check_writes.py` | 8,100 scenarios, 4.0 million successful writes, 1.0 million parity packets. 700 had baselines, long paths or many dead links | 2 crashes; no wrong byte, order or digest |
| `takeover_*` | 68 runs, 9 sweeps and 4 forecasts; 22 runs with overlapping failures of workers and 39 replays by survivors. 1,195 confirmed injections. 12 runs had full disks | 1, and 1 with two equal sides |
| `batch_*` | 32 seeds; 8 with real payloads, pods and up to four threads a worker | 0 |
| libspray on UDP and `spray serve` | 234,000 successful writes | 0 |
| libfabric, MPI | 153,000 sends. 6 MPI jobs finished, and 12 ended after a fatal fault | 0 |
| `check_forecast.py` | 120 forecasts beside full runs | The intervals; see below |
| The store, once | 920 commands on edited directories: 231 killed at a system call, 182 on a full disk | No user's file lost |
| Zones, once | 7 lost zones | No restart from time 0 |
| The provider's default policy, once | 4 MPI jobs through 8 outages of 8 to 30 s | 0 |
| The served clock, once | An all-reduce under 247 pauses of clients and servers | 348 to 364 us; 364 without pauses |
| Round hints, once | 120 exchanges with late, closed and inconsistent ranks | 0 |
| Drains, once | 300 scenarios | 1 lost 2 packets: entropy labels and a single spine |
| Suspects, once | 1,024 scenarios with 553 confirmed rows; 11,988 short runs for crashes, after the fix | No row without a fault on it; no crash |
| P3 and P4, once | 40 single failures on 3826fe29; 51 incasts before and after | No failed write. P3 was broken in 1, or in 2 by the outside judge. P4 was unchanged: 1 above three times, under a fault |

On ffbd23a, the last of those builds, 800 of the scenarios and a seed of each check of libspray, `batch_*` and `takeover_*` had no violation.

## Planted defects

| Defect | Where | Caught by |
| --- | --- | --- |
| A repair of three or more packets flips a bit | A copy of the source | `check_writes.py`, in 10 of 70 seeds; `serve_fabric_faults`, as 1 and 9 |
| A duplicated parity row is added twice | The same | `check_writes.py`, in 1 of 70 seeds |
| A takeover drops the last injected fault | The same | `takeover_run`, first seed |
| An early success, a gap, a reordering, bytes placed twice | The output files | `check_writes.py`, in 19 of 20 runs |
| A class's lost time is 1 us too high | lost_time.csv | `check_forecast.py`, first seed |

The simulator's self-check caught the first two before the rows were judged, so the judges of the rows needed falsified files. Trains, the exchange and the throwaway scripts had no planted defect.

## Finds

| Find | State |
| --- | --- |
| In a partition, the old coordinator with a minority of the workers finished with status 0, without the faults that its successor had confirmed | Fixed: finishing needs half of the workers. Two sides of exactly half could still both finish, which one seed showed, until [the incumbent got the tie](coordinator-takeover.md#quorums-until-040) |
| The suspects' search died of SIGSEGV before summary.json, in 2 of about 4,500 scenarios: a hypothesis without intervals | Fixed |
| A forecast's 95% interval held the full run in 48 of 59 scenarios. Flapping links were overestimated up to 2.8 times | 56 of 60 on new seeds, with wider intervals. At 120 samples the median error was 7 to 11% before and 13% after, on different seeds. Two of the four misses are two to three times too high |
| A forecast of 9,700 overrunning steps with 4,700 faults spent minutes in its courses | Not measured again |
| A forecast's sample with 112 dead cores spends most of its 6.7 s on suspects, which the forecast does not use | Open |

## Changes to existing tests

| Change | Review |
| --- | --- |
| A full disk in a sweep's `--overwrite` must now change no file; a suspects test expects more outages; traces count parity slices | As strict or stricter |
| `PacketsAreConservedAndQueuesStayWithinTheirLimits` simulates one more period | A change of timing, with the same assertions: a run now ends with a scan's probes in flight |
| The forecast's interval may be 1.25 times the loss wide, not 1.0 | A looser limit, on a test that is as new as the feature |
| The transport's unit tests decode parity only on request | They keep testing retransmission, but not the default receiver |
| ThreadSanitizer skips the test programs without threads | Less is run; no assertion changed |
| Four unit tests of deleted rules are removed or replaced | Their mechanisms are gone |

## Wrong guesses

- Parity was expected to be the riskiest change, and gave no wrong byte. Both crashes were in the analysis after the last step, which `spray fuzz` had not exposed.
- The first judge of takeovers required a fault that was confirmed after the other side had finished. The first judge of forecasts counted a fault that started after the duration.
- `strace -b execve` detaches at the first program's own start and exits with 0, so the store's first campaign reported results that were still being written.
- A build with AddressSanitizer did not finish on the loaded machine. No campaign ran under a sanitizer.

## Graphs, imports, packs and staging

A later checker, a model that wrote none of these, used throwaway generators with their own judges, on one loaded machine and builds from 45f06197 on.

| Check | Recorded | Violations |
| --- | --- | --- |
| Random GOAL and Chakra traces: start times, streams, bytes, iterations.csv, the ideal time, and equal files on threads and workers. Each is imported again with gzip, CRLF, comments and another rank order | 719 traces, a third with faults | `irequires`, below |
| Random graph files with nested repeats, two jobs, pods, trees and failed writes | 762 runs, 699,000 nodes | 0 |
| Four dependent jobs on workers, in each recovery mode | 12 runs with 47 kills, 25 pauses and 24 resumptions equal an undisturbed one | 0 |
| Truncated and mutated inputs | 592 and 900; every truncation is refused, and none crashes | 0 |
| Two channels beside the built-in ring, and a transpose beside its original, with every placement key | 149 scenarios each, equal bytes for each pair | 0 |
| AICB imports beside 0.3.0's | 51. The bytes differ only by the 2 x `ga` transfers of a rank that 0.3.0 sent beyond the last virtual stage | 0 |
| Bursts of up to 1,500 small overlapping writes in both directions, with rejections, since the checker's 8 outstanding writes form few packs | 3.8 million writes on UDP, some of 1 to 3 MB, at three MTUs and up to 20% loss, and 97,000 on `spray serve` | 0 |
| `check_promises.py`, 17 checks, seeds from 1310001 | 281 runs on three builds, with no timeout: 411,000 successful writes, 733,000 sends of libfabric, 38 finished MPI jobs, 26 batch runs and 32 takeover runs | 0 |
| `check_writes.py` from 1350001, `check_completion.py` from 1360001 | 120 and 300 seeds | 0 |

| Find | State |
| --- | --- |
| The start node of a GOAL `irequires` came last in its program. Two sends with one tag swapped their receives, and a successor on the same CPU could start first | Fixed. The LAMMPS capture's time is unchanged |
| A `[[fault_process]]` ended after one step period by default, so a graph of 100 s met no fault after its first instant, without a message | Fixed: beside a graph it requires `until` |
| A broadcast or a reduce among m ranks of one host took (m - 1)/m of its root's time at `intra_host_rate` | Fixed. `intra_host_bytes` of a collective with a root stays too high: 8 times for a gather of 8 |
| A rank without a further write outlived its host: a job inside one host reported 100 iterations after a crash in the fifth | Fixed by its author, and checked again |
| `compute 10 us` was refused in a graph file, although a scenario accepts the space | Fixed |

| Changed test | Review |
| --- | --- |
| Takeovers no longer excuse two equal sides; UDP starvation is no known issue; drains cover pods | Stricter. The checker's seeds with drains now draw other targets |
| Failover between pods, PyTorch's weights, the AICB converter, the provider's protocol | Replaced with the same or more cases. PyTorch over MPI has no test now, and the protocol tests compare statuses, not libfabric's error numbers |
| A pipeline with one long microbatch expects 16.5 ms a pass, not 18; a predicted pause has twice the bytes | They follow the 1F1B schedule and a doubled constant. The tolerances are unchanged |
| The oracle skips a NIC whose only deadline is a health scan | It now shares that predicate with the engine, so it cannot find an error in it |
| A healthy write's parity was at most 1%, and is now one row for 8 packets; a retransmission test turns parity off | Exact counts, but a looser limit, for a deliberate change |
| The report's gray link has 64 hosts, not 32 | A fault test's workload, changed after it failed. It hides no regression: 32 hosts confirm the link in 17 of 20 seeds, before and after |
| CTest runs `takeover_short`, with three fixed faults, in place of `takeover_run` | Less is run. `takeover_run` passed on 10 new seeds |
| The identity of retransmitted and lost packets, and the defective transports, run without tail parity | The same assertions, but not on the default |
| Two known issues have other seeds | As strict: the four seeds of consecutive failures are now an ordinary test |

Wrong guesses: the executor and the packs looked riskiest, and gave no wrong time or byte. A third of the first runs crashed, in a copied binary that had an uncommitted experiment.

## The NCCL plug-in, PyTorch, quorums and resumed forecasts

A third checker, a model that wrote none of the product, added the checks `nccl_*`, `torch_*`, `*_burst_*`, `takeover_survivors` and `takeover_quorums`, and gave the older ones pods, pipelined rounds and interrupted forecasts.
The counts of the final code are in [tests/checker](../tests/checker/README.md#results).

| Question | Options | Choice |
| --- | --- | --- |
| How to judge LL and LL128 | Count torn lines in the client; record what a polling thread has read | The record: the thread's copy must have the sender's hash, so the judge of libfabric's records serves unchanged |
| How long a communicator lives | One for a job; 48 messages on each channel, then a new one | Short lives. Each job then closes hundreds of endpoints, and that found the only crash |
| How to show that a peer's end is noticed | A limit on the time; a timeout beyond the checker's own | The timeout of 15 minutes: the check asserts no speed |
| How to test a quorum | Longer random partitions; one that outlasts the run | The second. Random ones heal before either side can finish |

| Find | State |
| --- | --- |
| SIGSEGV in the progress thread while a healthy communicator closed, once in about 4,400 closes: `~GroupEndpoint` left it a null exception to rethrow. The plug-in's own tests close too few | Fixed, with a deterministic test |
| With interface 10, a rank that aborts with no transfer outstanding tells no peer while another communicator holds its endpoint, and the peer waits for ever. One of about 50 seeds showed it, in the last campaign: a rank was killed during the others' setup | The check was first made less strict there. That is undone, and [the bug is fixed](bugs/nccl-idle-abort-unreported.md) |
| One step in nine of `incast-tail-loss` takes 3.06 times the fair share, and 2.95 in 0.3.0 | A known issue. On 40 seeds its owner counts 2 such runs, and 1 in 0.3.0 |

| Planted defect, in a copy of the source | Caught by |
| --- | --- |
| Polled receives are placed directly | `nccl_ended_ranks`, 2 of 2 seeds |
| Interface 11 shares one endpoint among communicators | The same, 3 of 3 |
| A deregistration lets its transfers continue | The same, 1 of 3. It passed all three until the client waited 50 ms between the deregistration and the close |
| One in 30 sends of a collective has a flipped bit | `torch_ended_ranks`, 2 of 2. At one in 50 of the sends above 70 kB, one seed passed |
| A failed request counts as a success | **Not caught** by one seed of `torch_ended_ranks`: its jobs still ended with an error. [The cause and the repair](bugs/checker-misses-false-success.md) came later |
| A late packet overwrites a later pack's bytes | `udp_burst_network_faults`, 2 of 2; `udp_network_faults`, 2 of 3 |
| A coordinator finishes without its quorum | `takeover_quorums`, 2 of 6, under the rule that preceded the takeover by half of the workers |
| A checkpoint omits the core arbiters' reports | `batch_process_faults`, 1 of 2 seeds with pods. With two cores for each spine, as first drawn, it passed |
| A resumed forecast takes one sample's result for another's | `check_forecast.py`, 1 of 4 |

Four seeds of `nccl_udp` and `nccl_ended_ranks` were clean under ThreadSanitizer, after the crash's fix. Of 16 interrupted forecasts of graphs, all equalled the undisturbed one, and 15 intervals held the full run.
Eight forecasts that grew from 0 to 120 samples in three resumptions equalled the direct ones.

`takeover_survivors` and the pipelined seeds had no planted defect. They count their replays and pipelined rounds instead.

### The earlier bugs' scripts

The 160 scripts of earlier releases' bugs ran on 36dcae13, and 147 passed unchanged. On 2d172e06, with the ten adaptations below, 157 passed.

| Scripts | Why they fail unchanged | Result |
| --- | --- | --- |
| Seven of the provider | [The default policy changed](failure-policy.md#released-behaviour-that-has-changed) | Each passes with its variable |
| `tests-die-of-sighup` | It names a test by its former directory | It passes with the new one |
| `finished-resume-leaves-workers` | Its `strace` filter has a path, which the store now passes relative to the output directory | It passes with that path |
| `busbw-decays-along-chain` | An AICB import is now one graph, and has no block for each layer | It passes on the blocks that 0.3.0 imports |
| `known-B7-gray-link-in-use` | Long writes keep a NIC link that drops 2%, [by design](coverage-of-replaced-tests.md#the-gray-nic-link) | Fails |
| `link-down-uneven-all-to-all` | [The exact pace test](verdict-records.md#the-end-of-an-all-to-all) finds a miss of P3 in one of five seeds | Fails; a known issue |
| `incast-tail-loss` | See above | Fails; a known issue |

### Changed tests

| Change | Review |
| --- | --- |
| Two equal sides of a partition may both finish | A changed rule. The test now also requires a confirmed fault and equal files on both sides |
| A timer's test turns tail parity off, since a deferred row would be its next deadline | As strict |
| Four expected failures became ordinary tests | The same seeds and limits |
| Lone packets beside eight long writes: the slowest within 30.9 us, in place of the p99 within 30 | Less strict on the p99, by 3%. Its owner withdrew the change and its mechanism, and the test has its original limit |

Wrong guess: the first pipelined seeds passed `--pipelining on` to a scenario with dependent traffic, which is never pipelined. They passed, and tested nothing, until the check counted the rounds.
