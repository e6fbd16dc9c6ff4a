# UDP: one batch to many dead hosts fills a send buffer

- **Found by** an independent test of the limit for unresolved neighbors (`udp-batch-bypasses-neighbor-limit`). 0.2.0 has it too.
- **How it showed.** With one plane and one port, one `spray_post_writes` of 30 KB to each of 16 dead hosts stalled a live write for 3.1 to 3.5 s in 7 of 7 runs. With a call for each write it took under 10 ms.
- **Cause.** `BatchSender::send_batch` admits every burst before it sends any, so each sees an empty buffer.
- **No fix was tried.** One would count the bytes that the batch has already admitted to each socket.
- **Test.** `KnownIssueUnresolvedNeighborTest.OneBatchToManyHostsDoesNotFillTheSendBuffer`.

## Resolution

See [udp-unresolved-neighbors.md](udp-unresolved-neighbors.md#resolution).
