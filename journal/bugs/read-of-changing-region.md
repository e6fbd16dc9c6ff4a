# fi_read of a changing region stalled or failed

Scripts: `provider/read-of-changing-region`. Found by an independent test of the provider.

## Symptom

On UDP, 11,124 reads of 4 KiB took 20 s while two threads of the target changed the region. Some ended with `FI_ETIMEDOUT`.

## Cause

The region was the reply's source. It changed between the checksum and the kernel's copy, so the reader dropped the packets.

## Fix

The target copies a reply in parts of 256 KiB. That costs one copy of each byte; its effect on large reads was not measured. The script's 50,000 reads take 1.6 s.

## Tests

`ProviderReadReplyTest.IsACopyOfTheRegion`.
