# The independent check after 0.3.0

## Problem

The store's record, the takeover, fencing, zones, the provider's failure policy and the served clock had only their authors' tests.
Parity, trains, drains, pods, the pipelined exchange, the survivors' replay and forecasts then landed within an hour. The checker wrote none of that code.
[docs/promises.md](../docs/promises.md) lists the 72 promises; 67 to 72 are new.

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
| In a partition, the old coordinator with a minority of the workers finished with status 0, without the faults that its successor had confirmed | Fixed: finishing needs half of the workers. Two sides of exactly half could still both finish, which one seed showed, until [the incumbent got the tie](coordinator-takeover.md#two-finishers) |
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
