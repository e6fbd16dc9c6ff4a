# A short pause of rank 0 made its replicas diverge

Found by an independent test of the unreleased 0.3.0 (`core-pause-of-rank-0-diverges`): a pause of 0.2 s with a checkpoint pending led to
"the replicas of a rank have diverged" and a rollback, twice in 657 pauses. The outputs stayed right.

**Cause.** The resumed owner put its queued directive into a round, told the coordinator, and did not wait. A replay had already run that round
without the directive. The coordinator's rule, to keep the issuer unless the replay had reported its end, was wrong twice: a replay runs up to two
rounds past its neighbors before it reports, and a removed replay's messages count until each neighbor has closed its link.

**Fix.** In an epoch with a spare, rank 0 waits for the coordinator's verdict on the round. Neighbors of rank 0 report the last round that they got from
a removed replica. The coordinator accepts a round only if rank 0 has one replica, every neighbor has reported, and the round is later. Otherwise
it sends the directive again. This also closes the window of [local-recovery.md](../local-recovery.md), in which rank 0 died between its neighbors'
and the coordinator's copy of the directive.

**Cost.** Each checkpoint and injection stops the rounds for one round trip to the coordinator, and longer if the coordinator starts to write a
step just then. This was not measured.

**Tests.** `LocalRecoveryTest.ADirectiveTakesNoRoundThatARemovedReplayHasRun`, `ADirectiveIsRefusedBesideAReplayThatLacksIt`, which replaces a test
of the old rule, and `InjectionTest.RankZeroAppliesOnlyTheDirectivesThatTheCoordinatorAccepts`.
