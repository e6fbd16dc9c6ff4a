# Packets that arrive after a completion

## Problem

Write 1 had a key that was not registered, and write 2 a valid one. They ended as `invalid_key` and `flushed`. The receiver
then registered the key, duplicates arrived, and both writes were placed and delivered; a retry gave the immediates 1, 2, 1, 2.
The receiver judged each packet by the regions that it had at that instant, and kept no record of what it had told the sender.

Neither the fuzzer nor the outside checker could see it. No scenario has a wrong key or a second registration, and no check
repeated a packet after its write had completed.

## The whole kind

For each completion, what does it rule out, and can a later packet do it?

| History | Before | Now |
| --- | --- | --- |
| Rejected, key registered, duplicate | Placed and delivered | Refused |
| Out of bounds, a larger region under the key, duplicate | The same | Refused |
| First packet rejected, key registered, the other packets | `invalid_key` with changed bytes | Refused |
| The rejection is delayed, and a retransmission meets the new region | Delivered, then `invalid_key` | Refused |
| A flushed write's packets arrive late | Bytes changed after the completion | Refused |
| Placed in part, revoked, the key registered again | **Success**, with the bytes in two regions | `invalid_key` |
| Timeout, reset, a new write, then old packets | Dropped by their incarnation | The same |
| Timeout or sender's crash, old packets before any new write | Placed and delivered, as documented | The same: only a bound on a packet's lifetime could prevent it |
| Receiver's restart, old packets | Rejected by their key | The same |

## Options

**For a rejection.** A flag that fails the whole connection would also refuse retransmissions of earlier, valid writes. So the
receiver keeps the first sequence of the earliest rejected write, in a table beside the connections: their 32 bytes are full, and
a healthy run reads one flag for each stripe.

That alone is wrong after a restart. A restarted receiver rejects a duplicate of a write that succeeded long ago, the sender rightly
ignores the rejection, and every later write of the connection would fail. So a rejection ends when the sender's cumulative sequence covers it.

**The first version still failed valid writes.** It answered the packets of later writes with the same status. A write that was posted after
the restart, but before the old write's late ACK, then ended as `invalid_key`. I had seen that case, thought it too rare to matter, and
exempted it in the model; the scenario fuzzer found it in about one of 15,000 seeds. Later writes are now refused without a status, and
retransmitted. Rejections form a sorted list, since an earlier one can end while a later one must last, and the model has no such exemption.

**For a revocation.**

| Option | Why not |
| --- | --- |
| Refuse a key that was ever used | Memory grows with every revocation, and the provider revokes a region for each large message |
| Fail every incomplete write at a revocation | Fails writes to other regions |
| Copy each connection's placed set at a registration | Regions times connections in memory |
| **Log the started writes, and compact the log when it doubles** | Kept. One append for each write. The simulator's regions are never revoked, and skip it |

## Evidence

`spray fuzz` now runs a call history for each seed against a model of the contract. Linked with the transport of 9f93114, 745 of
1,000 histories fail: 260 placed after a rejection, 259 placed in two regions, 201 placed after a flush, 23 rejected after changing
bytes, and 2 rejected after their delivery. With the fix, 50,000 histories of 1.2 million writes pass. `checker.udp_late_packets`
fails on the earlier library with its first seed. The digests of demo.toml, incast.toml and all-to-all.toml did not change.

50,000 were too few. Histories 54621 and 67575 never ended: a restarted receiver refused packets behind a rejection that the sender did not get, and each refused
arrival counted as progress. Only a placed packet, a trim or a rejection counts now.
