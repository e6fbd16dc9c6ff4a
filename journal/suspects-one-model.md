# Suspects: one likelihood model

This replaces the designs of [suspects.md](suspects.md), [suspects-in-time.md](suspects-in-time.md) and [suspects-delivery-log.md](suspects-delivery-log.md).

## Problem

Thirteen order-dependent passes (7,687 lines) added, merged and removed each other's results. Each fixed one scenario, and some kinds of run still named a healthy
component in 14% of seeds. The root was the evidence: a loss that a sender declares can be a late packet, a lost ACK or an overflow, and a threshold had to guess which.

## Evidence

| Option | Result |
| --- | --- |
| Declared losses and delays alone | They depend on the transport. In the main job's last 30 us, 73,000 packets were declared lost, and 59,000 duplicates arrived |
| The receiver tracks incomplete stripes | Exact at any size, but a table access for each packet, and blind to whole stripes. Not built |
| The fabric reports each drop | It is not what an endpoint sees. Not built |
| Replaying the queues from the send times | A second simulator, which fails on a sample. Not built |
| **Joined logs with port timestamps, control packets included, and a bound on each queue** | Chosen. Control packets pass the data queues, so they show a delay or a loss at full load, and probes keep watching a link that senders avoid |
| **Declared events, only if the logs are a sample** | Needed as well: the main job logs one stripe in 36,801, and a gray link loses about 35 packets |

The bound on a queue is the bytes of the logged packets that can be at its port at one time, each from its earliest entry for as long as its whole delay.

Counters for each link took every packet before. They now take one stripe in 32, so an unsampled, unmarked packet costs a hash of its header and no memory access.

## Steps

Confirmed rows that were healthy, or only a part of a faulty component, and the share of lasting faults that were confirmed. The transport changed between some rows.

| Step | Seeds | Healthy | Part | Of rows | Lasting |
| --- | --- | ---: | ---: | ---: | ---: |
| First version | 1-200 | 73 | 106 | 530 | 69% |
| The timestamps' rounding in the queue bound; corrupt counts as lost; a plane is crossed twice between leaves | 1-200 | 14 | 41 | 432 | 79% |
| A cost for each event that grows with a component's depth; a start costs log(packets x rate); the subset test | 1-200 | 37 | 0 | 432 | 81% |
| A cost of 0.8 n^(3/4) for n events in place of the first of those | 1-200 | 2 | 5 | 421 | 88% |
| Edges of a long outage do not count; merges | 1-400 | 13 | 0 | 777 | 87% |
| An outage needs events in its middle; port signals outrank counts | 1-400 | 0 | 0 | 766 | 87% |
| Long outages pay no size cost; rivals are refunded their intervals | 401-1000 | 4 | 13 | 961 | 73% |
| The refund only for outages of a small part; all parts of a component merge into it | 401-1000 | 4 | 25 | 1,104 | 84% |
| A margin of 4 for 5; a bonus for the members of a confirmed set; a smaller control log | 401-1000 | 11 | 22 | 1,194 | 86% |
| Not tuned on: ports of a leaf merge into it | 7100001-7102000 | 48 | 42 | 3,928 | 85% |
| Not tuned on: lost data without a lost control packet, beside marks, is no proof; a load of 0.35 for 0.6 refutes congestion | 8200001-8202000 | 20 | 18 | 4,050 | 89% |
| Not tuned on: a switch releases its weak hypotheses; 2,048 events for each plane | 9500001-9502000 | 10 | 34 | 3,888 | 88% |

The last two rows differ by less than two sets of seeds do. The target of 0.1% healthy rows is missed. In the first of those sets, the largest groups were overflows with single paths,
leaves of several lossy NICs, and spines with all but two links dead. After the last survey, released intervals were kept from going to wider components.

## Wrong guesses

- **A sharper likelihood is a better one.** With thousands of events, any misfit of a switch's fault is worth hundreds of nats to its links, so the fault was split. Most of the work was to make the score
  indifferent to misfit without making it blind.
- **Narrow components should pay more for each event.** That broke true ties: with two leaves a spine was confirmed for its link. The cost must depend on the number of hypotheses, not on their kind.
- **A cost for each event that is waived where another hypothesis explains it.** Two hypotheses then covered each other's events, and neither paid. A dead leaf was replaced by the three others.
- **Ignoring the edges of short outages too.** Parts chose tighter intervals than the whole, and 16 parts were confirmed in one run. Reverted.
- **A plane is one component on a route.** A plane's loss is exactly that of all its leaves, since a route between leaves has twice the links. The leaves won until the plane was counted twice.
- **Trimmed packets say nothing about loss.** Leaving them out made an incast's first burst look like an outage.
- **One multiplication is enough for the sampling hash.** Sequences advance by 8, and 8 times the golden ratio is near an integer, so stripes were selected in runs of nine and whole queues were unlogged.
- **A wide component's logged stripes show its traffic in time.** Most windows of a sparse log have none, and the search chose those. The estimate now has one prior stripe for each window.
- **Greedy addition, with removal and swaps, finds the optimum.** A wide component that is added first absorbs single events of a link. It lost 2 of the main job's 26 to a congested link index, until a link could be split off.
  When only probes to dead NICs are left, a plane explains them as well as the NICs do.
- **A link that carried less than in the other planes was avoided.** Not with single paths: one healthy run confirmed 8 links.

## Released behavior that changed

- Rows are ordered by status, then by the capacity and time that they took, not by symptom. A single short outage is `down`, not `flapping`.
- A leaf with few active NICs is a candidate beside their links. A NIC that loses in one direction is named alone, since its lost ACKs tell it from its peer.
- The packets of attached clients are logged too, or their queues would read as faults.

## Cost

The model has 4,700 lines, not the planned 3,500. The main job's saved evidence takes 7 s, where the passes took 0.8 to 1.6. It was 37 s before each switch's reports were limited to 256 in an epoch.
With 328 dead links on 1,024 hosts the search did not end in minutes, and takes 15 s with 64 reports for each link. It then confirmed 338 of 362 faults and one healthy link.
A healthy run of 375,000 packets went from 0.09 to 0.19 s and from 21 to 62 MB, with an earlier join. The cost for each packet of a large run was not timed.

Small jobs with faults dominate the sanitizers' test time. In CPU seconds (medians of three, loaded machine), 1,000 all-to-all steps with two lossy links went from 2.29 in the last release to 4.24,
and 8 ring steps with a silent dead plane and `--control` from 1.69 to 3.50. The suspects' code had 31% of the first's samples (at 300 steps) and 58% of the second's.
A cost for each step was the wrong guess: most is the search at the end of the run, in `compute_exposure` and `find_intervals`.

- **Kept:** a merge filters only the step's log. It had scanned and reallocated the run's, once the thresholds differed. The first job went from 5.75, 5.94, 6.86 to 5.38, 5.74, 6.39 under more load.
- **Reverted:** an exponential search in `StripeCounter`, with a partial sum for each entry instead of each 16. The second job took 3.17 and the first gained nothing,
  but a run with wide losses needed a data limit of 136 MiB instead of 120. With few such sums the second job took 3.46.
