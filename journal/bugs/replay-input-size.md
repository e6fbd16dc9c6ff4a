# A replay's input had no size limit

Found by an independent test, before the [catch-up without the barrier](../replay-without-barrier.md) was released.

**Symptom.** After the loss of an owner in an incast with payloads, the new owner of a leaf was lost too, or waited for the whole timeout. The results stayed right.

**Cause.** Every source sent its whole log for that leaf as one message. Together they exceeded the new owner's memory, and decoding one of 2.4 GB kept its network thread from sending heartbeats.

**Fix.** A source ends its input at the round that exceeds 128 MiB, or its share of half the new owner's limit for logs.

**Test.** `LeafReplayTest.TheRoundsWhoseInputExceedsAnOwnersBufferRunAtTheBarrier` covers the share. No test reaches the 128 MiB.

**Cost.** The later rounds run at the barrier. Inputs in several messages, paced by the replay, would avoid that.
