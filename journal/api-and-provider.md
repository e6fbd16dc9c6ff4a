# The API's error state, and messages from writes

## After an error

The transport opens a new connection for the first write after a failure. With a progress thread that
is a race: write A fails, and the application posts a "data is ready" write B before it has polled A's
completion. B succeeds and the receiver sees a gap. Clearing the state when the error is polled was
considered, but with several threads the one that polls is not the one that posts. The API follows
verbs: the peer stays in an error state until `spray_connect_peer`.

The provider gains from this. libfabric wants a bad key to fail one operation; since nothing can pass
the flushed writes, it reconnects and posts them again in order.

## Peers on UDP

A handshake would cost the first write a round trip. Learning addresses from datagrams leaves a plane
unknown until it has delivered one, and source ports carry entropy. So the sender's whole address
precedes each batch until the peer answers.

## Messages

This is version 1 of the protocol. [tagged-messages.md](tagged-messages.md) says what replaced its mailbox.

libspray has only writes, and the provider is to use nothing else, so that it runs on every back end.

- One receive ring for all senders needs atomics. Each peer gets a mailbox, whose key travels as the
  immediate of the first, empty write.
- Copying unexpected messages to the heap makes memory unbounded. Leaving them in a shared ring blocks
  the grants behind them, which deadlocks. Messages and grants have separate rings, and a grant needs
  no credit because its message's slot is its credit.
- The immediate's 32 bits serve both the application's CQ data and the protocol. A separate record for
  each `fi_writedata` would double the packets; the upper 3 bits are sent only when they change.
- A sender that waits for a grant has no write outstanding, so a dead receiver would hang it. It sends
  an empty write every 500 ms.
- That was not enough. When only one side timed out, it stopped granting while the other's empty writes
  kept succeeding, and the other waited for ever. Revoking the mailbox misses a failure before the
  greeting, so the failed side reports its failure. It may know the peer only by handle, which showed
  that the API needed `spray_reset_peer`.
- Regions belong to a domain in libfabric and to an endpoint here. `FI_MR_ENDPOINT` would exclude many
  applications, and one endpoint for each domain others, hence `spray_register_memory_with_key`.

Without `-E`, fabtests expect a node and a port to be an address, and ours are random. A fixed identity
would make endpoints guessable, so an endpoint that is given a service serves its name on that TCP
port.

From fabtests 1.17, these pass: `fi_rma_bw`, `fi_rdm`, `fi_rdm_pingpong`, `fi_cq_data`, `fi_multi_ep`,
`fi_cq_test`, `fi_mr_test` and `fi_getinfo_test`. The last found two faults that the provider's own
tests had missed: no `src_addr` in the default result, and `control_progress` not echoed.
