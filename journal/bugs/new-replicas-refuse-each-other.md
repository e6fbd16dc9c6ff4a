# Two new replicas refused each other

Found by an independent test of the cluster (`cluster/new-replicas-refuse-each-other`) and a review (`review/late-replicas-refuse-each-other`):
with `--recovery replicas`, healthy workers were quarantined 12 s after two replicas had started at one checkpoint.

**Cause.** A replica that started during an epoch connected to every peer in its plan. Two that listed each other both connected, and each
refused the other's connection because it had an attempt of its own.

**Fix.** Such a replica connects only to lower ids. Ids grow, so its plan lists all of those.

**Test.** `PeerMeshTest.TwoReplicasThatStartDuringAnEpochConnect`.
