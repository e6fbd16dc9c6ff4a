# UnresolvedNeighborTest could not bind its IPv6 address

Found by `.ci/run` on a fresh clone.

## Symptom

`LimitAppliesToAnAddressOfAnotherInterface/Ipv6` failed once on a loaded machine, with "Cannot assign requested address".

## Cause

The test bound an address right after adding it. A new IPv6 address is tentative until the kernel's duplicate detection has run, also on loopback.

## Fix

It is added with `nodad`, like the fixture's other address. No assertion changed.

## Test

That test.
