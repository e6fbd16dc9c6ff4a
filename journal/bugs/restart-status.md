# A rejected or flushed write was delivered, or placed later

Scripts: `transport/known-C8-restart-status`, `follow-up/flushed-write-placed-late`.

## Symptom

The fuzzer's author knew of the first case and exempted it from the model; independent tests of the transport and of `spray serve` showed both on the programs.

- A receiver delivered 10 writes, lost their ACKs and restarted. They ended as `invalid_key` and `flushed`, so a retry would deliver them twice.
- On `spray serve`, a stopped client that continued applied up to 24 KiB of a write that had ended as `FLUSHED`.

## Causes

1. A restarted receiver cannot tell a wrong key from a key of its earlier boot.
2. A rejection lives in the receiver's memory. A write with a new key, posted while the old boot's rejection was in flight, was flushed by the sender and placed by the new boot.
   `spray serve` mapped statuses by the restart count, which missed this case too.
3. `CompletionGate` turned only unconfirmed successes into timeouts.

## Fix

1. A sender learns the receiver's boot count with its keys, and data packets carry it in 11 unused bits of the write size. A rejection of another boot's write has the status
   `host_crashed`, as do the writes behind it. The C API keeps its documented `TIMEOUT`.
2. A write is not sent until those to an earlier boot are complete. It uses the wait for overlapping writes.
3. The gate releases every unconfirmed completion as a timeout, except `HOST_CRASHED`.

Options that were not built: an early `timeout` breaks the promise that it never comes before `transport.timeout`. Silence towards an earlier boot's packets, as on UDP, would block the
connection for a whole timeout. The receiver's uptime in the rejection gives an unknown status to a wrong key soon after a boot.

## Tests

`NoFalseSuccessTest.DeliveredWriteIsNeitherRejectedNorFlushedAfterARestart`, `LatePacketTest.RestartedReceiverPlacesNoWriteThatItsPredecessorHasFlushed`,
`CompletionGateTest`. `HistoryModel` has no exemption for restarts, and `RecordChecker` refuses every rejected or flushed row that was delivered.
