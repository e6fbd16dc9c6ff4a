# Suspects: the cost of the search

## Problem

The search ran on one thread after the last step: 66 s of the full-size field job's 297 s on 32 machines, and 37% of bench/speed's 10% loss case.

I saved two runs' evidence and replayed the search alone: that loss case, and the field job at 4,096 hosts with 1,311 dead links and short writes.
Times are CPU seconds of one thread on a machine with twice as many busy threads as cores, so only their ratios mean something.

| Step | Loss case | Field job | suspects.csv |
| --- | ---: | ---: | --- |
| Before | 18.3 | 12.2 | |
| Exposures once for each event; an inline logarithm in place of a cache; gains cached by signal | 5.6 | 6.8 | The same |
| No rival is sought again for a component that won by 100; a group's bound pays the least cost of a hypothesis; forbidden components get no group | 3.5 | 3.8 | The same |

The parts of each step were measured only together.

Counting a population's packets before each event was 43% of the loss case, and was repeated in every fit although it depends on the event and the component alone.
An earlier attempt had made the lookup faster, at a cost in memory. Now one sweep of the stripes for each signal stores the answers, about 600 bytes an event,
and the index of the stripes by site is gone.

I had expected the dead links to be the work. In both runs most of it fits congestion: 12,000 to 41,000 doubtful reports belong to the whole fabric,
and each attempt to replace that component fitted every link of every route.

## Threads

| Option | Result |
| --- | --- |
| Fill the cache of gains in parallel, ahead of the greedy queue | Not built. Fits are only 27% of the field job by now, and an added link makes its neighbors' gains stale |
| Whole tasks on copies of the events' probabilities: the rivals at each depth, the links' replacements, the assessments, the signals' sweeps | Chosen |

A fit reads only probabilities that are rounded to `float`, and the cache's key hashes those, so no result depends on what the shared cache holds.
The links' replacements are found against one state and applied in order; one whose events have changed meanwhile is found again. One thread does the same.

[serial-phases.md](serial-phases.md) has a later pass. What stood in the way: each round's greedy pass over all events is serial, and so are the merges and the join of the logs. They are about half of the field job's remaining time.
With 5,243 dead links at 8,192 hosts, three threads kept only 1.3 cores busy for about 13 s. The full-size field job, on 16 machines without writes.csv, still spent about 45 s after its last step, on the search and the other results.

ThreadSanitizer made a small run with faults take 16 s instead of 4, which CI cannot afford in every test. tests/unit/suspects compiles its own instrumented copy of the search.

## Ablations

Each rule was switched off in the runs in which it acts, on 4,000 seeds (31000001-31001500 and 32000001-32002500; 7,610 confirmed rows, 7 healthy, 13 partial).

| Rule | Confirmed rows | Healthy | Partial | Deleted |
| --- | ---: | ---: | ---: | --- |
| A restart from switches alone | +1 | 0 | +1 | Yes |
| A parent that nearly merged is a rival | +6 | 0 | 0 | Yes |
| Sets and NICs with sparse events stay candidates | +100 | 0 | 0 | Yes |
| The candidates for a larger fault are rivals | +10 | 0 | 0 | Yes |
| A few NICs cover a switch's events | +1 | 0 | 0 | Yes |
| Peer links merge into a leaf | +3 | 0 | 0 | No: without it and the rules above, one slow leaf became six ports |
| Reports that the logs lack | 0 | 0 | 0 | No: it is for runs larger than the survey's |
| Known links extend | -29 | 0 | 0 | No |
| Behind other faults | +46 | +1 | +5 | No |
| Behind pooled faults | +43 | +7 | +2 | No |
| Shared rivals; known rivals; common failures | +10 | +3 | +1 | No |
| Lossy subsets; covering links; bounds on other faults (first 1,500 seeds) | +27; +18; +37 | +8; +2; +2 | 0; 0; +19 | No |
| Minor intervals; split costs (first 1,500 seeds) | +12; +15 | 0 | +2; 0 | No: each has a regression test |

That removes about 150 lines, fewer than the threads and the corrections added: the suspects went from 5,697 to 5,883. The rest pays, so the target of 9,000 lines for the four features is out of reach by deletion.
A margin of 5 or 6 instead of 4 lost 50 or 102 rows and no healthy one: the errors are wrong optima and misfits, not close calls. Four of the seven are one run, in which
a permutation has eight lossy NICs and the search selects their peers.

## Four errors at large sizes

The survey's runs have at most 384 NICs, and showed none of these.

- **4,900 of the field job's 5,243 dead links read as `flapping`.** Each sender meets a dead link at its own time, so the reports come in bursts. Their losses were 0.57 to 1.2 of their packets, against at most 0.35 for links that flap.
  Several outages now need more arrivals than the time before the first explains.
- **The main job's dead leaf was one of 12 candidates.** With under one report for each port, the test for even loss is a coin toss. A reported outage now takes clear evidence for a subset.
- **At 4,096 hosts, all 1,299 dead links stayed candidates.** Six logged packets gave the whole fabric a rate of 0.29 in two instants, which was compared with the links' rates of reports. Only rates from one source are compared now.
- **At 8,192 hosts with 5,243 dead links and a step of 150 us, one run listed none of them, and a nearly equal one 4,675.** Such a stray rate of logged losses also counted as an explanation of all reports nearby.
  Without that rule the second run lists 5,089; I had not saved the first one's evidence. On 200 sampled seeds it costs 2 of 310 listed faults.

## The final survey: a miss

Seeds 41000001 to 41002000 with the release's transport gave 12 healthy rows of 3,962 (0.30%), after 0.09% on the 4,000 above. I suspected the deletions, but the code before them makes the same 12 errors.

| Rows | Cause |
| ---: | --- |
| 6, in two runs | Several hosts or NICs stop together, and read as planes or leaves |
| 2, in one run | Both leaves of two NICs are down for 10 us, and only those NICs signal it |
| 3, in three runs | A lossy NIC is confirmed among losses on many NICs or in every plane |
| 1 | A healthy incast: one stripe's eight trimmed headers overflowed, and counted as eight observations. Corrected afterwards |

With pods, 5 of 452 confirmed rows were healthy on 300 seeds. campus.toml at full size confirmed its 64 lossy fabric links and its spine,
but listed none of its 16 lossy core links, its dead core or its dead leaf. That came too late to be examined.

## A gray link that loses three packets

gray-ring.toml at 32 hosts confirms its link in 17 of 20 seeds. The other seeds lose 2, 3 and 6 data packets. The spine has eight links and a packet crosses two, so a lossy spine puts n losses on one common link
with a probability of 8 / 4^n: 12% for three. The clean packets are already in that figure. Those rows stay candidates, with the link first.
