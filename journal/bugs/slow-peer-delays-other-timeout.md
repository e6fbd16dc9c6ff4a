# One slow peer delayed the retransmissions and timeouts of the others

- **Found by** an independent test.
- **How it showed.** Beside a peer with a delay of 6 ms, a write to another one went 57 ms without progress or an error, with a timeout of 10 ms.
- **Cause.** All connections of a NIC share one peak round trip, and the progress timeout is at least eight loss timeouts.
- **Fix.** While a fault holds that peak, a connection that has had a timely sample and no slow one uses a second estimator.
- **Rejected.** Moving the slow peers out instead: if the NIC's own link is the cause, each of hundreds of connections would have to learn it from needless retransmissions. Bounding only the timeout would fail writes that timely retransmissions complete.
- **Result.** The longest gap in 20 seeds is 19.7 ms.
- **Cost.** 40 new all-to-alls beside a delayed or slow component and a lossy plane take 1.004 times as long, at worst 1.17. Runs without such a round trip do not change.
- **Limit.** A connection that has had no ACK since the peak rose still uses it.
- **Test.** `SlowPeerTest`.
