# A receiver's close during a brief outage failed a finished MPI job

- **Found by** an independent test of the clients (`mpi-finalize-aborts-after-brief-outage`).
- **How it showed.** The acknowledgements of a last small `MPI_Send` were dropped for 150 ms. The message was received, but the sender's `fi_close` returned `-FI_ETIMEDOUT`, and Open MPI 4.1.4 exited with 255.
- **Cause.** A closing UDP endpoint left after 60 ms without data, although the sender was still asking. 0.2.0 exits with 0 because its `fi_close` reported no failed send, not even a lost one.
- **Fix.** Data and queries carry the sender's cumulative sequence. If the packet at that sequence is placed, the sender lacks only an ACK, and its queries and probes prolong the close, for one timeout at most.
  A sender of unplaced data does not: two closing endpoints would otherwise hold each other. `fi_close` releases the domain's lock for this wait. No datagram has changed.
- **Result.** The script passes 36 of 36 runs with outages of 0.15, 0.5, 1 and 4 s.
- **Cost.** During such an outage a close exceeds the 500 ms that used to be its limit, and ends up to a quarter of the timeout after the outage. If a peer has queried its last stripe, as after a deferred ACK, a healthy close takes 250 ms in place of 60.
- **Wrong guess.** A quiet time of four times the peer's wait, with the old 60 ms as its minimum, failed 3 of 12 runs. A capture showed 64 to 66 ms between a sender's third and fourth round of queries.
- **Still open.** If both directions fail between the data and its ACK, the receiver hears nothing. That is also what a satisfied sender that has exited looks like, so a wait for a confirmation would add a timeout to every close after a peer's exit.
  Expected failure: `KnownIssueCloseTest`.
- **Tests.** `mpi.SlowFinalizeTest`, `CloseTest.CloseAnswersPeerThatLacksAcknowledgement`, `CloseTest.DoesNotWaitForPeerWithUnplacedData`, `ProviderLossTest.SlowCloseWaitsForSenderWithoutBlockingItsDomain`.

## Resolution

[A handshake](../udp-silent-peers.md#close) has replaced the inference from the sender's queries. The expected failures are ordinary tests of `CloseTest`.
