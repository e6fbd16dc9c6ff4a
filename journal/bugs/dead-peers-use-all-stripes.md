# Dead peers blocked a NIC's other connections

Scripts: `transport/dead-peer-blocks-nic`, `udp/dead-peers-block-live-peer`, `clients/dead-peers-block-live-peer`. Three independent tests found it, in the simulator and on UDP.

## Symptom

With small writes outstanding to 8 crashed NICs, a write to a healthy one took 99 ms instead of 14 us. On UDP, 1,400 dead peers delayed one by 4 to 5 s.

## Cause

Stripe ids have 16 bits on the wire, so a NIC had 32,768 records for new data. A silent connection keeps its records until it times out.

## Fix

The limit is gone. The header has the low 16 bits of the record's index, and the sender tries each index with those bits; it already checked the sequence, the generation and the peer.
The windows bound the records, at 64 bytes for each packet in flight at worst.

A failed connection used to scan all records, which is quadratic for thousands of dead peers. Its lost stripes now leave through their heap, and the others when their timers expire.

Not built: a quota for each connection, or a reserve, only raises the number of dead peers that it takes. Freeing a silent connection's records does nothing until the silence is detected, which took 0.9 s in one script.

The three scripts give 14 us, no blocking and 1 ms.

## Test

`ErrorTest.ManyDeadPeersBlockNoOtherPeer`: 4,000 dead peers, and a loss on the live connection while over 65,536 stripes are outstanding.
