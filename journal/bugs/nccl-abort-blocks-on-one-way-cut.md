# An abort waited for the whole timeout in a one-way outage

Found by an independent test.

## Symptom

A rank whose outgoing packets were dropped did not return from an NCCL abort for minutes, where 11 s were documented. PyTorch shared the code.

## Cause

An abort used the ordinary close, which waits up to the timeout for a sender that still asks for its acknowledgement.

## Fix

A group that fails or is aborted tells libspray so, through a private symbol, and its close then has a timeout of 1 s. The abort takes 2.1 s. A destroyed group and a normal exit wait as before.

## Tests

`OneWayOutageTest`, for both kinds of end.

## Cost

After a failure or an abort, an outage of over a second can fail a peer's send that was received.
NCCL's plug-in cannot tell an abort without an outstanding request from a destruction, so that still waits.
