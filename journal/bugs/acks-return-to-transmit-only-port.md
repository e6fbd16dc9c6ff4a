# Half of the ACKs returned to a port that could not receive

- **Found by** an independent test.
- **How it showed.** On two planes with entropy labels, P3 was missed beside a NIC link that silently stopped receiving.
- **Cause.** The port still carried data, and an ACK retraces one member's route. Also, a late outgoing packet cancelled the port's failure.
- **Fix.** A stripe through such a port requests its ACK on two planes, except with oversubscribed leaves or trains, which use that bit. A delay no longer cancels the failure of a local port that is being probed.
- **Result.** Misses in 100 new seeds: 43 to 4. Those four were not traced.
- **Cost.** The slowdown of those jobs goes from 1.018 to 1.020.
- **Test.** `SlowFailoverTest.test_acks_bypass_a_port_that_cannot_receive`.
