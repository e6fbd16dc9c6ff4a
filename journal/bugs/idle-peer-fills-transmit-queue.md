# 65,536 transmits to one peer blocked all others

- **Found by** an independent test of the provider, as a lead from the code.
- **How it showed.** With 65,536 sends to a peer that was stopped or did not poll, every transmit to any peer returned `-FI_EAGAIN`. A live peer that does not poll never times out.
- **Cause.** Sends that wait for a ring, reads and RMA writes all count towards one limit of the endpoint. [Only announced sends were exempt](unmatched-sends-block-endpoint.md).
- **Fix.** At that limit, a peer may still have 65,536 divided by the number of peers outstanding, and at least one.
- **Rejected.** A limit of 65,536 for each peer: injected RMA writes hold a copy of up to 8 KiB, so memory would grow with the peers. Exempting the backlog: reads and RMA writes would still block.
- **Cost.** With a constant number of peers, an endpoint can have up to twice as many transmits outstanding.
- **Test.** `ProviderProgressTest.PeerThatFillsTheQueueBlocksNoOther`.
