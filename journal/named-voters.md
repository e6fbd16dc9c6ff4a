# Named voters

## Problem

Independent tests of 0.4.0 showed 18 ways in which a run exited with status 0 without a confirmed fault, took another run's, or did not end. They had two causes: quorums counted anonymous workers,
from counts that lived in one process's memory, and a run was recognized by its directory's name alone. [src/cluster/takeover.md](../src/cluster/takeover.md) has the replacement.

## The model

`tests/model/takeover.pml` was written before the code. It has two coordinators, their directories, three workers and a replacement, one change of the voters, and one fault for each coordinator.
With two coordinator starts, spin searched every state: 10.2 million with three workers, and 10.9 million with two workers and the directory. Neither had an error.
Each of four planted defects fails within 700,000 states: no joint majority, a forgotten promise, no seal, and an old disk that keeps its id.
Three starts were not searched. The model omits the choice among runs, the end record and the cases without a quorum; only tests cover those.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What is a voter | A state directory | Rejected. Two processes that share it would need a lock around each vote, and a paused one would block the other. Default workers on one machine would be a single voter |
| | A locked file of one run | Chosen. Each file has one writer, and its lock shows that the run is alive |
| Ties | A fixed worker | Rejected. A run on two workers would not finish after half of its single losses |
| | The output directory | Chosen. It is an ordinary voter, so there is no tie. The loss of the coordinator together with exactly half of the workers needs a person |
| Old disks | Discount restarted workers | Rejected. After a power cut with one dead machine of three, nothing would start |
| | Catch up before voting | Not enough. A stale coordinator would bring the worker up to its own stale record |
| | Bind the id to the file's inode number and birth time | Chosen. It detects every restore of files, but no snapshot of a block device |
| Full disks | No vote | Rejected. Workers often share a disk, so a full one would stop the run at its end |
| | Rename the file, and vote from memory | Chosen |
| Hung disks | Answer from memory | Rejected. After a restart the worker would vote under its id with less than it had promised. A disk that hangs from the start never becomes a voter, and a minority is replaced |
| The end | One record for both seal and end | Rejected. A directory lost between that record and summary.json would start a new run, without the faults |
| | Always leave an end record | Rejected. Plain runs would fill the state directories and the join requests |

A first draft gave the workers a record before it named voters. A successor that saw only that record had no majority to ask. Now the ids come first.

A disk that owed an answer for one timeout at first lost its vote. On an overloaded machine that shrank the voters just before the coordinator and another worker were lost, and the run stalled. The limit is now ten.

The campaign also found a worker that stayed with a standby coordinator for ever: the standby had an empty directory, knew no run, and so ignored the notices of the live coordinator's workers. It now yields to any of its directory name.

## The campaign

`check_promises.py takeover_voting` ran 162 seeds on two builds shortly before the last changes, on a heavily loaded machine. Each seed has two jobs.

| Result | Count |
| --- | --- |
| Finished jobs | 316, with 2,495 confirmed faults. In 94 the second coordinator finished too |
| Missing or foreign faults, or differing results | 0 |
| Failures of each of 13 kinds | 58 to 86 |
| Seeds that did not finish | 4. In one a worker stayed with the standby. In three the simulated transport never ended a write, which is no fault of the takeover |

200 further seeds ran after [the establishment of a start](bugs/first-voters-are-no-majority.md), with 396 finished jobs, 2,132 confirmed faults, and no missing or foreign one.
Two seeds did not finish because of the simulated transport: [an endless loop](bugs/paced-route-search-never-ends.md), and a write that never ended. Both are fixed.

## What no protocol can decide

**A takeover from a first start.** Take two histories. In one, nothing has run. In the other, a run confirmed a fault, and then the coordinator's disk and every worker's were lost.
In both, the same command now starts in an empty directory, and the same workers join with empty disks. Every byte that any process can read is equal, so any protocol acts alike in both.
A supervisor's first start must run, so the second history runs too, without the fault. Only a store outside the cluster could differ, and the output directory on shared storage is one.
The user can keep the output directory or one state directory on storage that outlives the machines, or pass the saved scenario.toml, which lists the faults. A holder that joins before the last step restarts the run with its faults.

The same user, with the same new workers and an intact directory, should not fare worse. So a run whose voters are all lost continues if its workers only ever had one address.

**A snapshot of a disk from a restart.** Of three voters, A and B store a fault. A returns from a snapshot, and B is lost with the coordinator. A and C then look exactly like a majority of a run without the fault, which must continue.
The model's fourth defect is this history. It needs C to miss the fault, which a confirmation waits one `--worker-timeout` to prevent.

**A moved worker from a late one.** A run starts with `--resume` in an empty directory. A worker then joins with the record of an earlier, unfinished run of the same scenario and directory name, from another `--join`.
Either that run was lost, and this worker was restarted with the new address; or it is alive, and the worker was moved. Either result can be wrong, so the run [stops with status 3](bugs/moved-worker-brings-other-fault.md).
If most of that run's voters have joined before the start, it is a takeover, as the user has asked for with `--resume`.

**The loss of the only remote worker from that of the coordinator.** With `--workers` and one remote worker, each side of a partition sees one of those. Only one side may finish, and it is the worker's, unless the user passes `--single-coordinator`.

## Costs

| Case | 0.4.0 | Now |
| --- | --- | --- |
| Most workers are lost at once, with one `--join` address | Finished | Status 3, until they return or the user passes `--single-coordinator` |
| The coordinator and exactly half of the workers are lost | Continued | Needs a lower `--expect-workers` |
| A resume on mostly other workers, with the same `--expect-workers` | Continued | Needs `--single-coordinator`, which the Slurm and Kubernetes files pass |
| A run that had an injection, a resume or a lost worker | Usually left no file | Leaves a record of some hundred bytes on each worker. Without faults it expires in 30 days |
| A worker is lost, and before it returns, the coordinator and one of the other two | Continued after its return | Needs a lower `--expect-workers`: it had been replaced. A delay would instead fail on two losses in quick succession |
| A checkpoint | | One more synced file in the output directory |

One case improves: after the loss of half of the workers, or of more one by one, `spray inject` works.
