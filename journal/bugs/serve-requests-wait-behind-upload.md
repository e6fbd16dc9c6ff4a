# `spray_get_time` and `spray_close_endpoint` blocked during an upload to a stopped worker

**Found by** an independent test of the fixes to `spray serve`, as a lead without a script. The regression test confirmed it.

**Cause.** The gateway bounds its queue to an owner by reading nothing from the client. The client's requests are in the same connection, behind its upload.

**Fix.** Version 3 of the attach protocol has credits. A client sends a batch only while less than 4 MiB lacks a credit, and the gateway returns the credit when
the owner's channel has released the batch. So the gateway keeps reading. Earlier libraries are still limited by the pause.

A deadline in the library was rejected: the time would be stale, and a close that the gateway has not read is a crash to the peers.

**Cost.** One small message for each MiB. The `spray serve` of 0.2.0 refuses this library.

**Test.** `BackPressureTest.AnswersTimeRequestAndCloseDuringUploadToStoppedWorker`.
