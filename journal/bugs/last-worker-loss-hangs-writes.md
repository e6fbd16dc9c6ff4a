# Writes had no completion after the loss of the last worker

Found by an independent test of 0.4.0.

## Symptom

They waited for `--join-timeout`, 600 s by default.

## Cause

Only the start of the next epoch failed the outstanding writes.

## Fix

While no epoch follows, the gateway fails them once in each `--worker-timeout`. It then also answers registrations and revocations itself, which the test showed to hang too. Failing writes at the loss would fail a client's retry a second time in every ordinary recovery.

## Test

`ServedTimeTest.FailsWritesWhileNoWorkerIsLeft`.
