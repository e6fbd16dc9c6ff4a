# With FI_SOURCE, anyone could fetch an endpoint's name

Found by a review of the documents.

## Symptom

The TCP port of the service gave the name to whoever connected. The name holds the identity that keeps other hosts and users from sending to a UDP endpoint.

## Cause

The exchange had no authentication.

## Fix

It uses the cluster's channel: both ends prove `SPRAY_TOKEN`, and without one only the same user on loopback is served. Programs that look a name up between machines
now need that variable. Those that exchange names out of band, such as MPI and `fi_pingpong`, do not.

## Tests

`ProviderSetupTest.GivesItsNameOnlyToHoldersOfTheSecret`.
