# Open: a healthy incast behind a queue far longer than the timeout

Found by an independent test of the transport's fixes. Both cases have 1 Gbit/s links and `transport.timeout = "5ms"`, and pass in 0.2.0.

| Incast | Symptom | Lead, not confirmed |
| --- | --- | --- |
| 64 x 300 KiB, 16 MiB buffers, no trimming | 9 of 64 writes time out. The probes of 15cdc88 reduced that from 30 | 6399850 |
| 128 x 775,193 B, 4 MiB buffers | Up to 4 writes time out, and the receiver is named as down | `begins_silence` after half a timeout, while the data is only queued |

No fix has been tried. Expected failures: `KnownIssueLongQueueTest`.
