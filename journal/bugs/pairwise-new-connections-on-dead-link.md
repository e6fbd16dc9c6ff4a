# Each round of a pairwise exchange found a dead fabric link again

- **Found by** a survey of random failures.
- **How it showed.** With a window of 2, 600 to 1,500 packets were lost until the end of the step, and each loss held its sender's window.
- **Cause.** A receiver advertised its leaf's retired links only in ACKs, and each round has a new connection.
- **Fix.** The slot reply has the same advertisement as an ACK.
- **Test.** `PairwiseScheduleTest.test_new_connections_avoid_a_dead_fabric_link`.
