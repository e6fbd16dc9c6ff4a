# Open MPI 4.1 did not start with four IPv6 addresses

Scripts: `provider/ipv6-name-too-long-for-open-mpi-4`. Found by an independent test of the provider.

## Symptom

`MPI_Init` failed with no cause, for one IPv6 address on each of four planes.

## Cause

The name had 168 bytes, and Open MPI 4.1 passes a buffer of 64.

## Fix

The compact address stores the bytes that all IPv6 addresses share once. Three addresses that differ in 7 bytes fit, four in 4, and eight in 2.

Unrelated addresses cannot fit: four have 64 bytes by themselves. If the caller's buffer is too small, `fi_getname` now returns a name without the last planes, from `spray_shorten_address`.

- A peer with such an address sends an address request on the known planes beside its packets, at most once a millisecond, and gets an introduction back.
- Until then, the other planes borrow the known destinations. Where no route joins the planes, those packets are lost and repeated.
- The learned addresses are stored between two batches, because the sending threads read them while the driver receives.

A caller that asks for the size first still gets the full name.

## Cost

With a short name, the first contact fails if both known planes are down. No name of 64 bytes can avoid that: if a single plane works, the first packet needs that plane's address.
Shortening every compact address was rejected, since it would give that cost to all programs. A lookup over TCP would add a listener to each endpoint, and a blocking call to the first send.

## Tests

`CompactAddressTest.StoresTheSharedBytesOfIpv6AddressesOnce` and `UnrelatedIpv6AddressesFitInOpenMpi4`, and `ProviderLossTest.ShortNameOfUnrelatedIpv6AddressesReachesEveryPlane`.
Four ranks of Open MPI 4.1.4 finished with 3, 4 and 8 unrelated addresses, also with the first address unreachable and 5% loss.
