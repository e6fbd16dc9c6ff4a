# Fixed: a suspect lost more packets than it carried

- **Found by** an independent test of the results, with deep buffers and no trimming. Neither matters: 316 rows in 2,800 survey runs had it.
- **Cause.** Each endpoint counts a packet on its own links, so `data_packets` lacked the packets that were lost on their way in. `loss_rate` was too high for the same reason: 50% inbound loss read as 100%.
- **Fix.** `data_packets` adds the lost packets that no end counted on the component. That left 2 of 550 such rows in other runs, from the error of the sampled `lost_packets`, which is now bounded by `data_packets`.
- **Also.** A component that only the log revealed could be `delayed` with no lost packet, since the duplicates that lost ACKs cause cancelled its losses. It is now `lossy`, with at least its logged losses.
- **Test.** `PacketCountTest`.
