# A spine index that was down in every plane stayed in use

- **Found by** an independent test of the transport. [An earlier fix](flap-retires-healthy-planes.md) caused it.
- **How it showed.** Three steps on two planes lost 27,046 packets, against 661 in 0.2.0 and now.
- **Cause.** Such a stripe is lost whole, which was always taken for a lost ACK.
- **Fix.** If the reply to its latest query shows no member and later data has arrived, its links are retired until they answer a probe. 100 random such jobs take 0.89 of their time, and the worst 1.22.
- **What failed.** The reply to the first query is no evidence, since that overtakes queued data. Without trimming, full queues drop whole stripes, and `QueueDropsDoNotMakeHealthyLinksLossy` failed. Attributing early retransmissions too gained 5% more, on the same weak evidence, and is not kept.
- **Test.** `LaterStepTest.SpineThatIsDownInEveryPlaneIsRetired`.
