# A peek or a first directed receive missed a confirmed message

Found by an independent test of the provider's fixes.

## Symptom

After the loss of `spray serve`, `FI_PEEK` and a receive from a peer that no operation had named returned `-FI_EIO`, although the message was buffered and its send had succeeded.

## Cause

The peek's poll threw before the search. The receive needed `spray_connect_peer` to map the name to its channel, and a failed endpoint refuses that call.

## Fix

A peek reports the endpoint's failure only if it finds no message. On a failed endpoint, a name is mapped by its random contact key, which the peer's greeting has carried.

## Tests

`ProviderLostClusterTest.FindsConfirmedMessageWithPeekAndFirstDirectedReceive`.
