# Powered-off UDP peers stall the live connections

- **Found by** an independent test of the clients (`udp-dead-hosts-fill-send-buffers`). 0.2.0 has it too.
- **How it showed.** Beside writes to 128 or 256 hosts of the subnet that answer no ARP request, writes to and from a live peer stalled for seconds. None failed.
- **Cause.** The kernel queues datagrams to an unresolved neighbor for 3 s and charges them to the socket, which all peers share. Sends to live peers then got `EAGAIN`.
- **Fix.** Once a send buffer is half full, datagrams to a silent peer are dropped if netlink reports its neighbor entry as `INCOMPLETE`.
  From three quarters, an introduction starts the resolution before a burst.
- **Test.** `UnresolvedNeighborTest`, on IPv4 and IPv6. All six cases fail without the drop, and two without the introduction.

| Slowest live write of 1 MiB, on a loaded machine | Before | With the drop | With both |
| --- | ---: | ---: | ---: |
| 256 dead hosts, 30 KB to each, one socket, `wmem_max` of 4 MiB | 3.5 s | 3.2 s | 0.01 to 0.02 s (3 runs) |
| 128 dead hosts, default options, buffer requests limited to 212,992 bytes | 2.5 s | 0.05 s | 0.02 to 0.28 s (3 runs) |
| The same with 256 | 3.1 s | 0.10 s | 0.05 s |
| The same, writes from the live peer | 2.9 s | 0.07 s | 0.04 s |
| The same, failed writes are posted again | 3.0 s | 0.09 s | 0.12 s |

- **Wrong guess.** The drop alone seemed enough. The first burst to a host precedes its neighbor entry, and 256 of those filled the buffer.
- **Rejected without a trial.** Dropping for silence alone would starve new live peers behind a busy NIC.
- **Cost.** A clock read for each burst, an `ioctl` or two for each send to a silent peer, and netlink requests if the buffer is also half full. Throughput was not measured.
- **Limits.** Each dead host still queues one small datagram for each resolution, so thousands could fill small buffers; over 256 were not tested.
  The lookup uses the interface of the plane's address and the peer's address, so it does not cover an unresolved router.

## Resolution

Three gaps had one cause: the limit guessed where it could have counted or asked.

| Guess | Gap | Now |
| --- | --- | --- |
| A peer that was heard within 1 s is resolved | A carrier flap | Each socket keeps an upper bound of its queued bytes, and reads the real value when that reaches half. Healthy sends need no system call or clock |
| The buffer is as it was before the batch | One batch to many dead hosts | The bound includes the bursts that the batch has admitted |
| The next hop is the peer, on the interface of the local address | An address on `lo`; a dead router | `RTM_GETROUTE` names the interface and the gateway |

The first bound, twice the bytes plus 1 KiB, was too low for a probe with an introduction: the buffer reached 92%. With 4 KiB it stays below 75%.
