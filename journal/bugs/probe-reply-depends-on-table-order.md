# Results depended on the order of the connection table

- **Found by** an independent test.
- **How it showed.** Storing the connections in the order of their turns changed the digest of an all-to-all of 136 NICs beside dead and degraded links, although no result may depend on that order.
- **Cause.** The prober's table grows to the highest index that was ever silent, and `record_reply` took the reply of any connection within it. A connection that was never silent thus had a record only if one with a higher index had been silent.
- **Fix.** Only a connection that has been silent has a record. Recording every reply would allocate the table on each NIC that probes a route.
- **Test.** `SilenceProberTest.SilenceOfAnotherConnectionDoesNotChangeTheEffectOfAReply`.
