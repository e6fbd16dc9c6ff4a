# `spray serve`: an exit discarded a confirmation behind the client's upload

- **Found by** an independent test of [the first fix](serve-exit-drops-confirmation.md).
- **How it showed.** A client that was uploading polled a write and exited. On a link of 400 Mbit/s the sender got `TIMEOUT` in 20 of 100 trials, and on plain loopback in none of 300.
- **Cause.** Input to a closed socket resets the connection, which discards its send buffer. The gateway always has input for a client.
- **Fix.** The library repeats its count of confirmations on a second connection before a poll can see a delivery. The gateway sends nothing there, not even keepalives, and removes a disconnected client
  when that connection has ended too, or after `--worker-timeout`. None of 100 trials fails. The first connection keeps every confirmation, so the loss of the second costs only this guarantee.
- **Rejected.** Confirmations on the second connection alone: a close would have to wait for its end, which a forked child can delay.
- **Cost.** A second descriptor and handshake for each client, and one more send for each read with a delivery. The attach protocol's version 3, which is unreleased, gains the connection. The library of 0.2.0 works as before, and keeps the bug.
- **Tests.** `ReceiverExitTest.ConfirmsPolledWritesDuringUpload`, whose mock gateway now counts on the second connection and still reads neither before the exit; `GatewayTest.TakesConfirmationCountAfterDisconnection`.
