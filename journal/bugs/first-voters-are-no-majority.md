# Two starts of one run could both finish

Found by an independent test of 0.4.0, whose script lost a fault once in about 90 runs.

## Symptom

A coordinator starts with `--resume` in an empty directory, and its three workers move to a second one within its first moments. The second confirms a fault.
One worker, whose disk was full meanwhile, restarts and returns to the first. That exits 0 without the fault.

## Cause

The first coordinator names its first voters when most workers are connected, here two workers and its directory. Neither worker gets that record, so the second coordinator finds none and starts a run of its own.
One worker and the directory are then a majority of the first run's voters, but not of its workers. The model had begun with one set of voters that everyone had stored, so it could not show this.

## Fix

Two starts have different voters, and share only the workers. So they now agree on those, by one instance of Paxos whose value is the start: see *tentative* in [the protocol](../../src/cluster/takeover.md#decisions).

| Option | Result |
| --- | --- |
| Count a start as established once most workers have stored it | The first plan, and wrong. A successor that sees two starts, neither with the mark yet, can continue the one that lost, since a restart gives that the higher epoch. It is the model's defect `NO_ACCEPTED_EPOCH` |
| Prefer the later start, or keep a stage without its epoch | Rejected on paper: two starts can reach the same stage, and either can be the established one |
| Wait for all workers whenever two starts are seen | Rejected on paper: the other start may be established in its directory alone. It also needs a person after one loss |
| Two rounds, and the epoch of the first in the record | Passed the model with three elections, and failed with four: a successor that had not seen that epoch overwrote it |
| The same, and a voter keeps the highest such epoch | Chosen |

A tentative start also supersedes nothing, which would hide the other from a successor.

An independent test of this fix lost the fault again: a tentative start computed its last step on one worker and sealed its record, and a sealed run ignores the other starts. It now seals only once it is established. The same test had `spray inject` refused during the two rounds, when the first remote worker joined a run of local ones; the request now waits for them.
If the other start has ended by then, and its workers are started again, the first still finishes without the fault. That is also what the next job of the same name must do, and no record tells the two apart. A standby that never had a worker does the same, as `KnownIssueStandbyTest` shows.

**Cost.** A first start with `--resume` waits for two more synced writes on most workers, or one `--worker-timeout` if a disk hangs. If half of the workers or their disks are lost before that, it takes no fault and does not finish until they return.

## Tests

`SlowTwoStartsTest.test_a_start_that_has_computed_every_step_yields_to_another_start`, `RecordConsensusTest.AStartDecidesNothingUntilMostWorkersHaveStoredIt`, `VoterTest.ALaterRecordKeepsTheAcceptedEpoch` and `RecordSurveyTest.OfTwoStartsTheEstablishedOrLastAcceptedOneContinues`.
A variant of the script, which cuts the links right after the workers' first votes, lost the fault in 7 of 12 runs before and in 0 of 20 after.

`tests/model/first_start.pml` has no violation in 40 million states with four elections, and each of its four planted defects has one.
