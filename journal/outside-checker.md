# The outside checker

## Problem

The self-checks and `spray fuzz` judge simulated memory. A program trusts something else: the statuses
and bytes that libspray gives it, through sockets, threads and a gateway, while processes fail. The
tests of those parts were written with the parts, from the same assumptions.

## Design

The promises were listed from the README and docs/, and the judge tests those sentences.

| Question | Options | Choice |
| --- | --- | --- |
| How to see that a success came after the placement | Compare timestamps of two processes; ask the receiver afterwards; map the receiver's region into the sender | The mapping. Timestamps only bound the time, and a later look misses an early success. The file also survives SIGKILL |
| How to reuse targets | Credits over a reverse connection; a range for each write, which the receiver overwrites at the delivery | The second. Credits would fail along with the connection under test |
| How to cut a process off | A TCP proxy; nftables in a user namespace | nftables: it stalls TCP as a partition does, and works for UDP. Where it is unavailable, those faults are left out |
| Corrupt UDP datagrams | An nftables rule that rewrites a payload byte | The kernel refuses that rule in a user namespace, so it was dropped. The relay of `tests/system/udp` covers corruption |
| Assertions on a loaded machine | Deadlines; two kinds of check | A check either allows no error and has 150 s timeouts, or allows errors and repeats rounds until one is clean |

## Does it find defects?

Six defects were put into the product, one at a time. The first seed caught each.

| Defect | Check | First violation |
| --- | --- | --- |
| The gateway releases a success without the receiver's confirmation | `serve_process_faults` | 1: success before the bytes were in memory |
| Overlapping writes do not wait | `serve_fabric_faults` | 9: wrong bytes at a delivery |
| No duplicate check at the receiver | `serve_fabric_faults` | 3: a call failed |
| No error state on UDP | `udp_process_faults` | 9: a delivery after a gap |
| A revoked region stays cached | `udp_network_faults` | 14: changed after the revocation |
| `--resume` does not cut the CSV files back | `batch_process_faults` | 5: writes.csv differs |

## Separate machines

One machine cannot suffer a real partition or a power loss, and the first design depended on being one: a
central driver fed every client's pipe, and senders mapped the receivers' regions.

| Question | Options | Choice |
| --- | --- | --- |
| Who drives the clients | The central driver, over TCP; each machine by itself | Each machine. The driver's connections would fail with the faults under test. A stream is a function of the seed and its id, so machines exchange only ids, addresses and keys |
| Their channel | TCP; datagrams | Datagrams: nothing to reconnect, and a lost one only abandons a stream |
| Where a client's events go | Through the load program; straight to a file | The file. A power loss kills both, and a post that is still in the pipe would look like a delivery of nothing |
| Early success | Compare clocks; read the range when the sender's report arrives | The report. Clocks agree only within tens of milliseconds. With the gateway's confirmation removed and one client stopped for 2 s on loopback, the check reported 65 violations |
| Final memory | Copy the regions, 8 GB in a four-minute run; checksums of each range | Checksums, for the local checks too, so there is one judge |
| Errors | Allow all; allow them only in streams that overlap a fault | The second. A third of the streams lie between the faults, and must be clean |

## libfabric and MPI on real machines

| Question | Options | Choice |
| --- | --- | --- |
| A failed peer stays failed, so one long job is idle after the first partition | Restart a client that sees an error; a new job every 15 s, by the wall clock | The jobs. They need no agreement, and each is wholly inside or outside the fault periods |
| Starting ranks | mpirun, with a remote shell; each machine starts its own | The second, with the benchmark's PMI library |
| 4,000 connections a machine | Many endpoints in one client; 23 ordinary loads on each of 8 machines | The loads: no new code in the client or the judge |

The rehearsal on `spray serve` reported 24 violations, all traced to the procedure. Clients started before the coordinator listened, and the load was stopped a second before a write ended.
A job that was still draining met the next fault, so a job's window now lasts until its last event. With 64 MB writes beside them, MPI jobs finished 3 rounds in two minutes and looked hung: the clock
stands still during an upload, and all bytes pass through one gateway. Large writes got their own cluster, and the jobs then finished. The rehearsal's UDP records were too large to collect, and were never judged.

The final run's one finding needs two copies of a checkpoint to vanish and return, which no local check of `spray serve` does. After a partition of four of seven workers, the cluster restarted from time 0.
When they returned it jumped to their checkpoint, which failed 26 streams outside the fault period. Without the jump, the clients' clock would stand still until the simulation had caught up. The behavior is
unchanged and now documented; the fault periods were not widened.

## Gaps that the checks had

| Gap | How it showed | Now |
| --- | --- | --- |
| Three libfabric clients seldom have a payload in flight when its channel fails | One CTest run lost a confirmed message, and its rerun passed. With six clients, 32 of 60 rollbacks lost one | `libfabric_rollbacks`. After [the fix](peer-failure.md), 0 of 66 |
| Workers on one host count as equally fast | By reading: no test reached a slow worker's handover | `batch_relay_faults` gives each a UTS namespace. 230 handovers under faults changed no file |
| Retransmissions are counted, not judged | One run had 263,628. A closing UDP endpoint drops data but answers queries, so its senders repeat without backoff while it lingers: 20,000 to 228,000 packets for three closes, and 0 for kills or pauses | Open. It ends with the linger, after at most 500 ms |

## A second judge of P3

The survey took its verdicts from summary.json. When the product's limit on goodput became lower for
a receiver whose senders have partly finished, nothing independent showed whether that hid misses.
`failover_judge.py` recomputes the recovery time from the CSV files, and expects a sender to give the capacity of
its finished connections to the rest. On seeds 1 to 240 the two agreed 238 times; in the other two, both all-to-alls on
oversubscribed leaves, only the second judge saw a miss. Testing "a window's worth is unsent" at a window's end
instead of its start was proposed and refused: it would exempt a second window.

The second judge also separates a better transport from a corrected metric. On 480 unseen seeds summary.json's
misses fell from 131 (commit 27fc1b0) to 84, but the second judge's only from 103 to 85.

## Wrong guesses

- The first host faults, 5 a second for each host, caused no error in 72 streams: the simulated clock
  stands still while clients are active, so a round lasts well under a millisecond. They are now 100 to 550 a second.
- Fifty seeds of every check passed, and the product still had a wrong answer. It took six clients and
  small writes to crash a host between a delivery and its ACK; the write then ended as `INVALID_KEY`,
  which promises that no byte changed. Seeds now vary the clients and the sizes too.
- P3 was taken as held, because its tests pass on 15 fabrics. They judge 200 to 300 us after the failure;
  judged to the end of the step, a quarter of random fabrics miss it (`survey_failover.py`).
- The batch check was taken to fire all seven faults. A fast run finished first, once after five. Further runs now take the rest.
