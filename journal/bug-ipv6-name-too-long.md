# Open MPI 4.1 did not start with four IPv6 addresses

Scripts: `provider/ipv6-name-too-long-for-open-mpi-4`. Found by an independent test of the provider.

## Symptom

`MPI_Init` failed with no cause, for one IPv6 address on each of four planes.

## Cause

The name had 168 bytes, and Open MPI 4.1 passes a buffer of 64.

## Fix

The compact address stores the bytes that all IPv6 addresses share once. Three addresses that differ in 7 bytes fit, four in 4, and eight in 2.

Unrelated addresses still do not: four have 64 bytes by themselves. `fi_getname` logs that cause. A name with some of the planes would need UDP to learn the others
at the first contact, which would then fail with those planes; that was not built.

## Tests

`CompactAddressTest.StoresTheSharedBytesOfIpv6AddressesOnce`. The open part is `KnownIssueCompactAddressTest.UnrelatedIpv6AddressesFitInOpenMpi4`.
