# The first use of a peer cleared a write error

Scripts: `provider/first-use-of-peer-clears-write-error`. Found by an independent test of the provider.

## Symptom

After a partition, `fi_writedata` succeeded and 5 of 96 peers got other remote data.

## Cause

`spray_connect_peer`, the only way from a name to a handle, also leaves the error state. A channel that the peer had opened could have an unpolled timeout, and then wrote past the gap.

## Fix

All uses of a name, `fi_av_remove` and peeks included, pass through `Messenger::connect_channel`. If the channel has outstanding writes, it drains libspray's queue before any post.
A write queue also holds new writes itself while flushed ones wait to be posted again, where it had relied on the error state.

Finding the channel by the greeting's contact key would need no call, but two of 4,000 keys of 32 bits are equal in 0.2% of jobs.

## Tests

`ProviderFirstUseTest`, for a write, a directed receive and a removal.
