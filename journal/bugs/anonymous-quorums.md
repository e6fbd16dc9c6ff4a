# A run finished without a confirmed fault

Found by independent tests.

**Symptoms.** A coordinator exited with status 0 without a fault that its successor had confirmed: after its own restart, with a worker on an empty disk, with a surplus worker, or behind a moved address with a full disk.
Two coordinators finished differently on equal halves. A restart ignored a late worker's fault. A worker that joined briefly blocked `spray inject`, and one hung disk blocked the end.

**Cause.** Quorums counted whichever workers answered, against counts and flags that only the current process knew.

**Fix.** The record names its voters, and every decision needs a majority of them. [../named-voters.md](../named-voters.md) has the design and the costs.

**Tests.** `takeover_test.cpp`, `cluster_partition_test.py`, `cluster_run_selection_test.py`, and the checker's `takeover_voting`.

The case of the moved address failed once more with the new protocol. The address moved before the first coordinator had named any voter, and it then named the one worker that returned.
The first voters of a run that may have been started elsewhere now need most of the expected workers too (`AMinorityDoesNotBecomeTheFirstVoters`).
