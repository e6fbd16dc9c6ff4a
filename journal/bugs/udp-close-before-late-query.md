# A close in a one-way outage fails a received write if the sender's timers are long

- **Found by** an independent test of the fix in [bug-udp-close-during-outage.md](udp-close-during-outage.md). It is older than that fix.
- **How it shows.** An earlier write meets a pause or an outage of 0.3 to 0.6 s. The receiver then closes during an outage of its ACKs, and a write that it has received ends as `timeout`: 10 of 285 random runs. No data is lost.
- **Cause**, from the code and the close times. The long round trip stays in the sender's timers, so its first query follows the close's 60 ms, or its second the 250 ms of silence.
- **No fix was tried.** A longer wait would delay every healthy close. Earlier queries are what filled a slow port in [bug-udp-slow-bottleneck-incast.md](udp-slow-bottleneck-incast.md). The receiver needs the sender's timer, which no datagram carries.
- **Test.** `KnownIssueCloseTest.SlowCloseBeforeLateQuery`, an expected failure in which a relay delays the queries.
  The suite's other test once saw a successful write. It repaired the relays right after the close, when they could still hold unread ACKs. Both now repair them only if the close has not ended.

## Resolution

[A handshake](../udp-silent-peers.md#close) has replaced the inference from the sender's queries. The expected failures are ordinary tests of `CloseTest`.
