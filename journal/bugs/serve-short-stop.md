# A stop shorter than `--worker-timeout` lost a client

**Found by** independent tests of `spray serve` and of its clients. Scripts: `serve/short-stop-loses-client`, `clients/short-stop-is-crash`.

**Symptom.** With a timeout of 6 s, up to half of the clients that were stopped for 5.5 s were declared crashed.

**Cause.** A channel skips the keepalive of an interval in which it has sent a message, so a running client is silent for up to two intervals.
The gateway counted that silence towards the timeout.

**Fix.** The gateway's limit is the timeout plus three intervals: two for that silence, one for a late timer. The interval is a 24th of the timeout,
not a sixth, so a dead client is still noticed within 7 s. The gateway tells both values to the client, so this covers earlier libraries too,
which a keepalive in every interval would not.

**Cost.** Four keepalives a second in each direction of an idle client's connection, in place of one.

**Test.** `AttachmentTest.ToleratesWorkerTimeoutBeyondSilenceOfRunningClient` checks the announced values. A real stop just below the timeout would
depend on the machine's load; the two scripts do that.
