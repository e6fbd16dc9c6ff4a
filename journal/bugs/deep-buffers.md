# Deep buffers: a flood under NSCC, and a stall beside a dead plane

Scripts: `operator/nscc-deep-buffer-flood`, `transport/deep-buffer-failover-stall`, `transport/known-B8-deep-buffer-retransmissions`. Found by independent tests of the operator's tools and of the transport.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `nscc` and 64 MiB buffers: 76,036 spurious retransmissions of 16,384 packets with 64 senders, and no end with 512 | The time that a packet may be queued followed from the granted rate. NSCC has a window instead, which gave one round trip | Without grants it is the drain time |
| No trimming, 256 MiB buffers and a dead plane: an incast's p99 was 8 and 11 times the fair share | The receiver reported the plane's losses as an overload, so senders stopped their queries and waited for a whole drain time | The reported share of drops is at most the share of marks among the packets that arrive. The p99 is 1.02 and 1.0 times |

The marks count among the arrivals alone: among all packets, a real overload that drops nine in ten would never be reported.

The third script, a quarter of an incast repeated under the default policy, already passed with [the loss timers](../loss-timers.md) of this release: 0.1%.

## Tests

`MeasuredRttTest.NsccIncastIntoDeepBuffersCausesFewSpuriousRetransmissions`, `DeepBufferIncastTest.DeadPlaneIsNotTakenForAnOverload` and, for the third,
`MeasuredRttTest.IncastIntoDeepBuffersCausesFewSpuriousRetransmissions`.
