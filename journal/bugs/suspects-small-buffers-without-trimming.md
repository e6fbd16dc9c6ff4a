# Mostly fixed: bursts into small buffers without trimming name healthy links

- **Found by** a survey of healthy runs, as 1 of 800 with small buffers.
- **Symptom.** An NSCC permutation with 16 KiB buffers, typical hardware and no trimming names about ten links or spines, on six of six seeds.
- **Cause.** A link loses up to 17 packets within a few microseconds, and its buffer of four packets marks next to none. [The delivery log](../suspects-delivery-log.md) therefore explains only some of the losses, and senders avoid the link as if it were faulty.
- **Tried.** A lower least share of marks for small buffers, and a least duration of a logged outage. Neither removed it.
- **Wrong guess.** The named links were not overloaded. All 198 drops of seed 1 were at the receivers' ports, in both directions of a few routes: unequal cables reorder more packets than a buffer holds, so the same routes keep finding the queue full.
- **Fix.** `is_cable_skew_overflow` refutes losses if the buffer drains faster than the cable skew, the receivers' ports have marks around them, and no outage lasts two round trips. `has_similar_losses_in_other_planes` compares fewer than 16 losses with the worst component of their kind in the other planes, which fixed a ring with 64 KiB buffers.
- **Failed.** That comparison alone left 51 of 63 wrong suspects on 8 seeds. Without the limit of 16, the survey missed 6 more faults in 1,200 runs, against 1 more with it.
- **Result**, on the runs used for tuning. Healthy runs with a suspect fell from 12 to 4 of 150. In 150 faulty runs, wrong suspects fell from 52 to 22, and misses rose from 30 to 32. The four remaining runs have no test; two name delays, and one names NICs from a sparse log.
- **On new seeds**, with buffers of 16 to 64 KiB: 13 of 600 healthy runs name something, against 29. In 600 faulty runs wrong suspects fell from 140 to 43, and misses rose from 158 to 162. The first version also missed a link at 5% of its rate, with 430 losses and next to none elsewhere, so the cables are now blamed only if the other planes lose packets too. Requiring as many losses there as on the component gave 7 more wrong suspects than a quarter of them.
- **Lossy links.** The cables also excused links that dropped 30%, in 3 of 1,000 survey runs. They no longer excuse 32 unexplained losses that are over a quarter of all. That found 5 more faults and added one wrong suspect in 3,400 runs. Raising `kMinSkewedTrafficShare` to 0.65 found one and added ten.
- **Narrowed** later, because it [hid flapping links](suspects-cable-skew-hides-link.md).
- **Continued** in [overflows without marks](suspects-unmarked-overflows.md).
- **Tests.** `SlowCongestionDiagnosisTest`. `KnownIssueSuspectsTest` keeps a slow link that still carries its load and causes no event; no fix was tried.
