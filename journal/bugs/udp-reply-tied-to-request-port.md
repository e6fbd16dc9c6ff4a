# UDP: a write timed out although half of the routes worked in each direction

- **Found by** an independent test of UDP: `udp-reply-tied-to-request-port`. 0.2.0 has it too.
- **Cause.** A reply has its request's label, and the label chose the source port. Switches hash the two directions independently, so only 4 of a plane's 16 pairs of routes were ever tried.
- **Fix.** The replies to probes and queries take a pseudo-random source port for each batch. Their label is unchanged, since it tells the prober which forward route works, and so is the wire format. The script passes in three of three runs.
- **Not changed.** The ACK of data still takes its label's port, so a stripe whose return route is dead waits for a query. The throughput with dead routes was not measured.
- **Test.** `BatchTest.RepliesWithOneLabelLeaveFromEveryPort`.
