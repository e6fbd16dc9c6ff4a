# Writes to live peers timed out

| Found by | Case | Cause | Fix |
| --- | --- | --- | --- |
| An independent test of the transport | Buffers so deep that the loss deadline exceeds the timeout, a NIC that is busy with another peer, and a pause of 100 us or one dead link | After two queries nothing was sent until the loss deadline. By then the connection had failed | After half a timeout without progress, a stripe is lost at a quarter of the timeout ([changed since](deep-incast-false-timeouts.md)) |
| The project's fault campaign; `transport/known-A6-unjustified-timeout` | One flapping link, 32:1 and a control buffer of one header: 11 to 15 of 18,240 writes | Hardly any probe and its reply passed the full control queues. The data pause exists for that, but lasted 63 us, and each connection probed every 130 us | Silent connections probe in a pause that is shorter than their interval, and short pauses come twice as often |

For the first, a cap of a quarter of the timeout on the loss timeout also passed. It repeated 5,944 packets instead of 925 in an incast whose queue really was that deep, and raised its p99 from 432 to 662 ms.

For the second, probes in the pause alone left one failed write in 4 of 24 seeds. With both changes there is none in 48, and a step takes 7.9 to 8.2 ms, against 7.8 to 8.2.
Four pauses on every fabric halved the long pauses of a slow uplink, and failed `ProbesDoNotDisplaceTheirRepliesOnSlowUplink`; so did extra probes in those pauses, in 2 of 36 seeds.

Timeouts with no fault behind 1 GiB buffers (2 of 96 writes in 0.2.0) no longer showed with this release's loss timers.

## Tests

`RegressionTest.DeepBuffersDoNotTurnABriefOutageIntoATimeout`, `SilentConnectionsProbeDuringTheDataPause` and `IncastIntoBuffersDeeperThanTheTimeoutCausesNoError`.
