# Rank 0 could keep two replicas for ever

An independent review named this as a lead, without a script. It blocks checkpoints and `spray inject`.

**Cause.** When a silent replica answered again, one surplus replica was removed: the newest, even if that one was silent too. With the owner
and two of its replays silent, and a third replay running, two answers removed the two newest and left two healthy replicas. No later event
removed either.

**Fix.** An answer removes replicas until the rank has no surplus, or the replica that answered is gone.

**Test.** `LocalRecoveryTest.RankZeroKeepsOneReplicaWhenSeveralAnswerAgain`. It was not shown with real processes.
