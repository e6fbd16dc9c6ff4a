# `spray serve`: a polled write timed out although its receiver closed its endpoint

- **Found by** an independent test of the clients (`clients-serve-close-fails-received-write`) and one of the fixes to `spray serve` (`serve-successor-times-out-polled-write`).
- **How it showed.** A receiver polled 32 writes and closed its endpoint. With later writes in flight, the sender got `TIMEOUT` for a polled write in 14 of 20 trials, and in 20 of 20 on a busy fabric.
  If a new client took the NIC at once, it did so in 20 of 20 on a busy fabric. No data was lost.
- **Causes.** A completion required the confirmation of the latest output with bytes of its sender. That included later writes' placements, which a closed client never confirms.
  And a NIC's new client replaced its predecessor's gate, so every later completion became a timeout.
- **Fix.** The sender's NIC reports each completed write's incarnation and whether it has an immediate. An incarnation's deliveries and completions have the same order,
  so a success requires only the output with its delivery, or with the next one. Without such a delivery it requires the latest output, as before.
  A replaced client's gate stays while a write to it is outstanding. It records no further output, so there only a confirmed delivery proves a success.
  A failure, another incarnation and a rollback discard the pending deliveries; discarding one can only raise a requirement. The two scripts then had no failure in 160 trials.
- **Not taken.** Counting confirmed bytes: later writes' packets overtake, so it could report a false success. Matching without the incarnation: the delivery of a write that timed out would vouch for the next write.
  A close that confirms until the NIC has applied it: `spray_close_endpoint` waits for no worker, and the library of 0.2.0 would keep the bug.
- **Cost.** 8 bytes for each completion from worker to gateway, and for each pending delivery. The reuse of a NIC scans the clients for each retained gate. Not timed. The clients' protocol is unchanged.
- **Left open, and [fixed later](serve-lost-ack-of-departed-receiver.md).** If the acknowledgement is lost or unsent when the NIC gets a new client, that client rejects the retransmission and the write ends with `TIMEOUT`.
  The gateway could turn that into a success from the confirmed delivery, but the sender's NIC has then failed the connection and flushes later writes behind a success. That was not tried,
  nor was an allocator that avoids the NIC just freed, which would only make it rarer.
- **Tests.** `GatewayTest.ConfirmedDeliverySucceedsDespiteLaterUnconfirmedWrite` and `ConfirmedDeliverySucceedsAfterNicReuse`; against a false success, `DeliveryOfEarlierIncarnationProvesNoSuccess` and `DeliveryBeforeRollbackProvesNoSuccess`.
