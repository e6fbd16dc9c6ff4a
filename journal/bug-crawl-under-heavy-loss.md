# A write crawls under 95% loss (open)

Script: `transport/known-A8-slow-progress`. It was in a comment of the fuzzer, and an independent test of the transport showed it.

With 95% loss in both directions on all of a NIC's links, 64 MB take 310 to 510 ms in six seeds (0.2.0: 165 to 430), where the surviving packets could carry them in 13 ms. The write succeeds.
The script passed for a while, at 188 and 197 ms against its limit of 213; other seeds showed that to be chance.
With the [extra probes for flapping links](bug-flapping-nic-timeout.md) its one seed takes 219 ms.

From the code: one round trip in 400 survives, so nearly every window ends in silence, and the connection waits for a probe's reply before it sends the next. Nothing was built. Sending through the silence would
flood dead peers, and a minimum rate would fail writes that now succeed. Without the backoff of early retransmissions the same seeds took 190 to 520 ms.

Expected failure: `KnownIssueHeavyLossTest.WriteTakesAtMostTenTimesItsIdealTime`.
