# The receiver of a healthy incast is named as down

- **Found by** an independent test of the suspects' fixes. 0.2.0 names nothing.
- **Symptom.** 512 senders of 128 KiB behind 64 KiB buffers give "host 0 or NIC 0: down", with no dropped packet.
- **Cause.** In the congested branch of `has_losses_without_congestion`, `is_silent` holds: the first round trip loses over four times what arrives. `has_common_receiver` cannot reject the receiver itself.
- **Tried.** Ignoring `classify_losses` for one receiver changed nothing, and was undone.
- **Fix.** The losses were real: headers that a full control queue dropped. In [the delivery log](../suspects-delivery-log.md) their neighbors are trimmed, which refutes the source. A comparison with the link's rate became part of the search for outages.
- **The same mistake.** Behind deep buffers, senders declared late packets lost, and a NIC was named as lossy in a run without a drop. Queues of milliseconds that differed by a few percent named a leaf as delayed.
  The log shows that those packets arrived, and how long the fastest plane's queue was. After a host's pause, late declarations named its peer; the logged outage now explains them.
- **Test.** `DiagnosisTest.test_incast_behind_small_buffers_names_nothing`.
