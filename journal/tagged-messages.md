# Tagged messages, completion levels and short names

## The problem

The provider claimed `FI_DELIVERY_COMPLETE`, but a send completed when it was in the mailbox, with the posted buffer
still empty. And a small message completed before an earlier large one: 728 of 2,008 under loss. Open MPI needed tags,
directed receives and names of 64 bytes. Five of the seven tests in `completion_test.cpp` fail on the provider of 9f93114.
The order test needs no loss to fail there: message 0 is already overtaken.

## One ring that is always drained

Version 1 left an unmatched message in its slot, which bounded the memory. With tags that deadlocks: the receiver may
want message 33 while 32 others fill the slots.

| Option | Verdict |
| --- | --- |
| More slots | Moves the deadlock |
| Copy every unexpected message to the heap | A fast sender exhausts the receiver's memory |
| The same, and `-FI_EAGAIN` beyond a limit | Deadlocks a legal program: the refused send may be the one that the receiver waits for |
| The same, and a rendezvous beyond the limit, also for inject | Chosen. Only headers accumulate, bounded by the sender's 65,536 operations |

Since nothing stays in the ring, grants and read requests share it, and records have any size. 4,000 mailboxes of 260 KiB
were 1 GB. A ring is now 64 MiB over the peer count, within 32 and 512 KiB, and only a peer that sends gets one: 35,207 bytes for each of
4,000 peers, libspray included.

## Completions

- Making every send delivery-complete would add a write to each message, and make a send wait for the peer's poll. It is
  a flag in the record. A rendezvous satisfies every level, so `FI_MATCH_COMPLETE` only forces one.
- Ordering all completions would hold a matched message behind an unmatched one for ever. Each channel keeps its matched
  messages by sequence number, and reports the ready prefix.
- The connection is ordered, so a grant behind a 64 MB payload idles the opposite direction. Grants go first in each flush, and
  a grant from `fi_recv` waits for the next send or poll, so that it travels with the announcement of an exchange. This was
  reasoned, not measured by itself.

Raising the eager limit from 8 to 128 KiB failed `PausedPeerTest`: the resumed peer's 100 KB send now went into the ring and
succeeded, though the other side had failed the channel. The same had always been true below 8 KiB. A failed side now revokes its ring.

## Names of 56 bytes

An address has 192 bytes. Eight IPv4 addresses, eight random ports, the identity and a key are already 60.

| Option | Verdict |
| --- | --- |
| Name one plane, and learn the rest on first contact | The first contact would fail with that plane |
| Compress the opaque bytes in the provider | Random ports do not compress |
| Always consecutive ports | With 512 endpoints on one address, 58% of the ephemeral ports are taken, and eight free ones in a row are rare |
| Consecutive ports only with several addresses, and a long name where nothing fits | Chosen, as `spray_compress_address` |

## The man pages

- Bare `FI_RMA` implies reads. Refusing it would break programs that work, so reads exist: a request record and a write back.
  Closing a region waits for replies in flight; copying them instead could take 64 GiB.
- `fi_av_remove` cannot simply free the ring. A record may be placed and acknowledged while its completion still waits behind a
  payload, and would be lost. The ring is recalled, and freed when the peer releases it or times out.
- `fi_close` must discard operations, but a program cannot wait for an inject. It lingers 0.5 s without progress, not 5 s.
- `fi_rdm_multi_client` failed because `fi_getinfo` answered `FI_AV_TABLE` unasked, and fabtests then take every peer for index 0.

## The inject limit halved `fi_rma_bw` at 1 KiB

`fi_rma_bw -o writedata -S 1024` between namespaces fell from about 114 to 50 MiB/s, with unchanged datagram counts. The first guess,
a thread wake-up for each write, was wrong. fabtests inject below `inject_size`, which had grown from 256 bytes to 8 KiB: with `-j 256`
the same build gave 103-121 MiB/s instead of 44-51. The test rewrites one range. libspray delays an overlapping write by a round trip
unless it repeats the previous one from the same source address, and each injected write had its own copy.

| Option | Verdict |
| --- | --- |
| Restore the limit of 256 bytes | Also limits injected sends, and leaves the delay below 256 bytes |
| A libspray flag for unordered writes, since the provider does not claim `FI_ORDER_WAW` | Not tried. It would also cover overlapping writes with different bytes, which still wait, but changes the API and the final bytes |
| An injected write shares the previous write's copy if their bytes are equal | Chosen. It costs a comparison up to the first differing byte, and one more allocation for each new copy; neither was measured |

MiB/s, median and range of alternating runs at a load average near 40 on 32 cores:

| Writes | 9f93114 | Before | Shared copy |
| --- | ---: | ---: | ---: |
| 40,000 of 1 KiB, five runs | 123 (101-131) | 57 (48-62) | 121 (101-135) |
| 5,000 of 1 KiB, three runs | 125 (113-127) | 51 (43-61) | 123 (84-130) |
| 5,000 of 64 B, three runs | 3.0 (3.0-3.7) | 2.9 (2.3-3.1) | 5.6 (5.6-7.0) |
