# Served writes read too long beside an injected delay

Found by an independent test of [the upload window](upload-window-inflates-time.md).

## Symptom

After `spray inject` had delayed a NIC, many writes to it took too long: with 600 us, 96 writes took 1.72 times as long as one of the same bytes, where `spray run` gives 1.22.

## Cause

The gateway computed the window once, from the scenario, and a client learned it only when it attached. It also took the largest delay, although the delays of simultaneous faults add up.

## Fix

`PeerWindow` follows the injected faults and sums those that overlap. The gateway sends each larger window to its clients.

## Tests

`ServedTimeTest.SlowManyWritesTakeTheFabricsTimeBesideAnInjectedDelay` and `SlowAttachedClientFollowsTheSumOfInjectedDelays`.

## Cost

The attach protocol has version 7. The window does not shrink when a delay ends, so the workers may hold more unstaged bytes until the cluster stops.
