# A received send fails if its receiver exits without `fi_close` (open)

Found by an independent test of the clients' fixes (`v2-clients-received-send-times-out`). It is a cost of [the fix for sends behind lost writes](bug-send-succeeds-behind-lost-write.md).

## How it shows

On `spray serve`, a program posts `fi_write` and then `fi_tsend`. The receiver gets the message and calls `exit(0)`. The send ended with `FI_ETIMEDOUT` in 5 of 30 runs, and in none
without the write or on 0.2.0. It was not seen on UDP, or with `fi_close`. No data is lost.

## Cause

From the code, not traced: the send is tentative, so it needs a receipt or a probe. The exit discards the receipt, in the client or in its NIC, and the probe times out.

## Why it is open

The sender cannot tell this receiver from one that failed its receive and then died. Undoing the earlier fix would bring back a false success, which is worse. No fix was built.
One lead: the receiver reports such a message only after its receipt has completed, which costs the message a round trip.

## Test

`KnownIssueProviderProtocolTest.SendBehindWriteSucceedsIfReceiverTakesItAndExits` is an expected failure. The exit is a race, so the test replays that order of events on the sender's side alone.
A fix in the receiver needs a test with two processes instead.
