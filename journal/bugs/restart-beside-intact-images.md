# A run restarted from time 0 although intact images existed

The project's own fault campaign had shown it, and the manual listed it as a limit. It was also the last step of `cluster/late-joiner-restarts-run`.

**Cause.** Images travelled only between the members of a plan. They were out of reach if their only holder was quarantined, if a worker that the
run needed could not reach a holder, or if no worker could connect to another.

**Fix.** All of those workers reach the coordinator, so it relays the image (`ImageRelay`). A plan starts from a checkpoint if any connected workers hold
it, and lists no holder across a quarantined worker's links. A holder that is lost or silent during two transfers stops counting until the next
checkpoint; otherwise a flapping holder would use up the run's 30 attempts. Making quarantined holders members without leaves was rejected: the
transfer would use the link that has just failed.

**Cost.** Each relayed image passes through the coordinator's memory. The time of a relayed restore on many machines was not measured.

**Tests.** `ImageRelayTest`, and `cluster_recovery_test.SlowPartitionTest.test_the_only_holder_of_the_images_is_cut_off_from_the_other_workers`.
`FailedRestoreTest.TheOnlyPossibleOwnerGetsItsImageThroughTheCoordinator` replaces a test that required the restart from time 0.
