# An idle endpoint shifted its drains

Found by an independent test.

## Symptom

A write in the middle of the second of two planned outages used the drained plane.

## Cause

Drains were kept in the transport's time, which stops 10 ms after a missed deadline, and planning one did not wake the progress thread.

## Fix

`DrainTimer` keeps them in wall time, and tells the transport when one starts or ends. A pause of the process shifts none either.

## Tests

`DrainTest.DrainsOfAnIdleEndpointKeepToTheWallClock`.
