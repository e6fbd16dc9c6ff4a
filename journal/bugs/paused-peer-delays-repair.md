# On UDP, one peer's pause delayed the repairs to another

- **Found by** a follow-up test of UDP: `follow-up/paused-peer-delays-repair`.
- **Cause.** The first query waited for the peak round trip of all peers, which decayed only with further samples.
- **Fix.** It came with the work on 0.3.0: on a host network the first query follows the smoothed round trip (`get_early_query_timeout`).
- **Test.** `HostNetworkTest.OnePeersPauseDoesNotDelayTheRepairsToAnother`, which fails against the transport of 0.2.0.
