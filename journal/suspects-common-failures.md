# Suspects: common failures

suspects.csv confirmed healthy spines beside thousands of dead links, and healthy planes and NICs beside stopped hosts. In both, one wide component is cheaper than many small ones,
and the model lacked the evidence that separates them.

I saved the evidence of 652 runs, later of 1,476, and repeated only the search on it, so that each option was compared on the same packets. The survey got three families for this:
stopped hosts, short outages in sampled runs, and a worn fabric. Its figures on other seeds are in [the manual](../docs/suspects.md#accuracy).

## Dead links and their spine

meridian-field.toml with 512 hosts, writes of 64 KiB and 2 MiB and all 5,243 dead links has a sixth of its links dead.

| Option | Result |
| --- | --- |
| Before | About 20 healthy spines and a plane confirmed; about 3,530 links confirmed |
| The test for covering links counted a logged packet as one packet, also against a rate of reports. It now stands for a logging period | Alone, on 512 NICs: 639 links confirmed became 649 |
| Also, a link costs the logarithm of the count of dead ones less | 0 healthy rows, 5,198 right ones. But 1 healthy link and 12 more wrong groups in two runs of the survey, from stray reports |
| The discount counts only outages, and only an outage gets it in the assessment: chosen | 0 healthy rows, 5,195 right ones. The healthy link is gone, and half of those groups |

With pods, a spine of two leaves was confirmed for its two dead links: 12 rows in one run.

| Option | Healthy rows in that run |
| --- | ---: |
| The discount | 9 |
| Common outages pay nothing for their intervals; a covered spine keeps its rivals | 9. I expected these to work. The greedy rival takes the core link first, and never is the two links |
| The spine's links are a rival by their prior alone, since no route tells the two apart: chosen | 0 |

A pair of a spine's links also had the events of another pod's dead links. Ignoring all events that other faults explain broke a test with a dead leaf, whose pairs then seemed to work. Only a pair with arrivals ignores them.

## Hosts that stop briefly

The existing rule needs losses over two round trips of silence. The new evidence is how a silence begins: a host stops sending and receiving at once, whereas behind a dead switch it sends for another round trip.

| Option | Healthy rows in 215 runs with stopped hosts |
| --- | ---: |
| Silences as for the existing rule, with arrival times of an empty fabric | 36; 0 in the first 100, on which it was designed |
| Silences between a host's own port activities. The flight time between pods had been longer than the stop | 24 |
| With the logged arrival times, since queues made a stop seem gradual, and a tolerance of half a round trip: chosen | 0 |

No true outage of 192 runs with faults in most planes or of endpoints was lost. The hosts were first only rivals; replacing the component with them confirms 83 more.

## Slow links

| Option | Result |
| --- | --- |
| The load during the hypothesis, from the logs: chosen | 4 of 4 links that degrade late in a run are listed, against 0 |
| A delay above a full buffer's refutes congestion | Rejected: healthy links have reports of 2 to 6 buffers |
| Far more events than in the other planes refute it | Rejected: steps repeat their collisions, and 165 of 187 such hypotheses were healthy |
| 4% of the packets late, in 32 reports | 1 more fault listed and 22 more wrong groups in 263 runs |
| The same in 256 reports: chosen | On 16 new seeds with links at 45 to 69% of their rate on typical hardware, 30 of 32 are listed, against 7 |
| The least delay through a link, for one that never queues | Not built: at 90% of the rate it differs by 36 ns, below the logs' resolution |
| Each member's delay against the median of its stripe, for that link | Tried on the logs of a ring. The link's 32 ns rank 11th of 1,024, level with other links of its leaf. On typical hardware, without a correction for the cables, it ranks 477th |

The rule then listed the leaf of a healthy 100,000-to-1 incast, so it excludes events at one receiver. It still gives new candidates in 2 of the survey's 318 healthy runs.

A component with a logged event and reports that congestion explains is now a candidate: 13 more faults listed and 12 more wrong groups in 349 runs.
Its reports count towards that row if the logged events are too few for one (`OneLoggedLossPutsTheCongestionOfALinkInDoubt`). In 109 later runs that part listed no further fault, and added 4 wrong groups.

## The end of the search

A merge in the last round could absorb a slow leaf into its set, and leave its other events unexplained. A further round of replacements repaired that run, but undid right merges in three others: 19 more partial rows.
Only the remaining events are explained now. That also spares one healthy run of the survey 31 candidates (`test_congestion_that_the_last_merge_leaves_makes_no_candidate`).

## The campus

campus.toml with `fabric.hosts=2048`, `nics_per_leaf=16` and `cores=64` has the traffic of the full size on each link, and half of its leaves and of a spine's cores. All 83 faults are confirmed, also with an eighth of the logs. They were before these changes too, so this does not reproduce what 0.4.0 missed at full size.
Two earlier models were wrong: with shorter all-to-all writes the ring overloads the cores, and senders then report about 1% of its packets falsely. That hides the lossy core links, since the cores of a spine are one site.

## Still wrong

The 2,000 new seeds have 10 healthy confirmed rows in 7 runs: four planes for stopped hosts, two spines for all their pod's dead links, and four components beside another fault in sampled runs.

At full size, campus.toml confirms its 83 faults and nothing else. The main job on typical hardware confirms its 26 and one healthy link, which has the leaf and spine of a slow link in another plane.
That is [fixed](bugs/suspects-false-losses-beside-trims.md).

A spine with dead links to all leaves of its pod cannot be fixed. In the scenario of `KnownIssueConfirmedSuspectsTest`, the evidence is the same byte for byte if the spine is down instead.
A rule that spares the spine would make every dead spine of such a fabric a candidate.
