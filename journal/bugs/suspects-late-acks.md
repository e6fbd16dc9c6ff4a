# A slow plane named lossy spines in other planes

- **Found by** an independent test of the operator's tools: `operator-suspects-slow-plane-blames-spines`. One plane at 10 Gbit/s gave 34 to 53 healthy suspects in a run without a drop.
- **Cause.** ACKs on the slow plane were late, so senders declared losses in the others: 14,542, with 14,540 duplicates. The duplicates were looked for on the suspect, but a retransmission takes another route.
  The report's guess, that the spines were avoided, was wrong: they carried more than their share.
- **Fix.** `loss_balance.cpp` compares losses and duplicates for each connection. A source needs real losses on its connections, unless senders avoid it, as with a long delay.
- **What failed.** Comparing the connections' duplicates with the source's losses alone lost 20 real faults beside a delay, in 400 runs with lasting faults. A margin for the two samples' error on every source lost 3,
  so it applies only to components that carry more than their share. Leaving out the losses of known faults removed as many right suspects as wrong ones.
  Requiring the duplicates on the avoided component itself lost two delayed links.
- **Test.** `SuspectsTest.test_late_acks_of_a_slow_plane_name_no_other_plane`.
