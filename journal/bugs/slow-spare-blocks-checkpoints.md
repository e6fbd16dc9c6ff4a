# A spare that never caught up stopped all checkpoints

Found by an independent test of the unreleased 0.3.0 (`core-slow-spare-blocks-checkpoints`): with slow spares, and rank 0 slow for 4 s, no
checkpoint followed the first in 150 s, `spray inject` never returned, and the message logs grew from 15 to 530 MiB.

**Cause.** A spare started to replay a slow owner, and nothing ended that replay if it lagged. No directive is sent while rank 0 has two
replicas, so no later checkpoint measured the speeds again.

**Fix.** Each such replay has a deadline: the worker timeout plus three times the checkpoint's duration. The spare then gives up, unless the owner
is silent or lost, and its speed is recorded as the owner's, so that it is not chosen again at once. A test for a shrinking lag was rejected,
because a lag that shrinks slowly would still block directives without a bound.

**Tests.** `RankZeroHandoverTest.ASpareThatDoesNotCatchUpBlocksNoCheckpoint` and `HandoverTest.ALateSpareContinuesIfTheOwnerIsSilent`.
