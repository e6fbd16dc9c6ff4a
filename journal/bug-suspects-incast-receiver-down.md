# Open: the receiver of a healthy incast is named as down

- **Found by** an independent test of the suspects' fixes. 0.2.0 names nothing.
- **Symptom.** 512 senders of 128 KiB behind 64 KiB buffers give "host 0 or NIC 0: down", with no dropped packet.
- **Cause.** In the congested branch of `has_losses_without_congestion`, `is_silent` holds: the first round trip loses over four times what arrives. `has_common_receiver` cannot reject the receiver itself.
- **Tried.** Ignoring `classify_losses` for one receiver changed nothing, and was undone.
- **Lead.** `is_silent` should compare the arrivals with the link's rate, not only with the losses.
- **Also seen, without a script.** Healthy NSCC incasts behind deep buffers named a NIC as lossy or a leaf as delayed, and paused or crashed hosts a healthy one in 1 to 2 of 6 seeds. 0.2.0 did not.
- **Expected failure.** `KnownIssueDiagnosisTest.test_incast_behind_small_buffers_names_nothing`.
