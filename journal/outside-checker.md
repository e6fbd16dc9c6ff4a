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
| Corrupt UDP datagrams | An nftables rule that rewrites a payload byte | The kernel refuses that rule in a user namespace, so it was dropped. The relay of `tests/udp` covers corruption |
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

## Wrong guesses

- The first host faults, 5 a second for each host, caused no error in 72 streams: the simulated clock
  stands still while clients are active, so a round lasts well under a millisecond. They are now 100 to 550 a second.
- Fifty seeds of every check passed, and the product still had a wrong answer. It took six clients and
  small writes to crash a host between a delivery and its ACK; the write then ended as `INVALID_KEY`,
  which promises that no byte changed. Seeds now vary the clients and the sizes too.
- P3 was taken as held, because its tests pass on 15 fabrics. They judge 200 to 300 us after the failure;
  judged to the end of the step, a quarter of random fabrics miss it (`survey_failover.py`).
