# An unanswered liveness probe kept its descriptor

Found by an independent test. A regression of [the liveness port](one-refusal-fails-paused-peer.md), before its release.

## Symptom

Behind a firewall that drops TCP, an endpoint had 38 descriptors, and then 57, 77 and 97 after 20, 40 and 60 peers had ended.

## Cause

Only a later check of the same peer closed a probe's socket. No check follows once the peer has failed, or has answered again.

## Fix

The driver closes a probe that is unanswered after 2 s, whatever has become of its peer. If the checks continue, the next one opens another.

## Test

`test_an_unanswered_liveness_probe_is_closed` in `network.SlowRejectedPortTest`.

## Cost

Behind such a firewall the driver waits 2 ms for each new probe: at most every 2 s for each silent peer that has refused a check.
