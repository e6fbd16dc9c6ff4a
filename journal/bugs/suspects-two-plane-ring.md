# A dead NIC link under a ring on two planes names healthy components as slow

- **Found by** an independent test of the suspects.
- **Symptom.** Beside the dead link, a leaf and two or three fabric links of its plane are `slow`. 0.2.0 named only the dead link.
- **Cause.** After the failure, the named components carry 0.1 to 0.9% more than their nominal traffic. At full load that builds a queue of 3 us on their routes within 150 to 450 us. `has_delay_step` accepts such a level without a large step unless the component is overloaded, which began at 1.5% excess traffic.
- **Fix.** A component with excess ECN marks counts as overloaded from its nominal traffic on, so it needs a large step. A slow component with a queue carries less than its share, and a delayed one was assumed to have no excess marks, which is wrong for a brief delay. 0 of 6 seeds fail. Twelve variants (MTU, rate, silent, one-way) had 17 wrong suspects, and have none.
- **Rejected without a trial.** Requiring a small step of every component: one false suspect rose by 0.99 us, above that step's 0.8 us. Requiring more evidence in the plane of a known outage, as the report suggested: that recognises the case, and would hide second faults.
- **Wrong guess.** That the senders' late packets named them. It was the sampled arrival times.
- **Cost.** [Brief delays are missed more often](suspects-brief-leaf-delay.md): an independent test of 3 to 5 us for 30 or 60 us on a leaf had 272 misses in 360 runs, and 198 before. The survey does not show that: `survey_suspects.py --first-seed 9710001 --seeds 200` has the same wrong and missed components as before. A gradual queue on a component just below its nominal traffic can still name it, so docs/suspects.md keeps that limit.
- **Test.** `SlowCongestionDiagnosisTest.test_dead_link_of_a_ring_on_two_planes_names_no_slow_component`.
