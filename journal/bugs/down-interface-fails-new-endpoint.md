# One IPv6 interface that was down failed every new endpoint

Found by an independent test.

## Symptom

After `ip link set rail3 down`, `new_group` raised an error on that host, and the other hosts waited for their timeout.

## Cause

Linux removes such an interface's IPv6 addresses, and an interface without an address was refused.

## Fix

The first other entry of `SPRAY_ADDRESSES` replaces it, with a warning. That endpoint does not use the interface after its repair.

## Tests

`network.DownInterfaceTest`.
