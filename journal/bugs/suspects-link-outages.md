# Links that failed at different times named their spine

- **Found by** an independent test of the operator's tools: `operator-suspects-link-outages-blame-spines`. Under a fault process of fabric links, 22 of 68 suspects were healthy spines. 0.2.0 named 3.
- **Cause.** A hypothesis pays for its component once, and has a free rate in each epoch. An outage loses 3 to 8 packets, which is too little for a link to beat the spine that has the others' losses already. The spine
  across all planes, which stands for congestion, took most of the rest. A second error hid repeated outages: their losses were compared with the other planes' from the first to the last, and those had outages too.
- **Fix.** `burst_localization.cpp` compares a source with a mixture in which half of its bursts come from one of its parts each. A connection counts once in a burst. The source stays a candidate unless it is 100 times
  less likely. The other planes are counted only around each burst.
- **Measured**, on the same evidence before and after. That scenario: 22 wrong suspects and 71 links found, then 0 and 328. Typical hardware: 15 and 51, then 0 and 322. Silent reboots of leaves: 42 of 112 found, then all.
- **What failed.** One level of splitting left 9 spines, which the split of the spine across all planes had produced. Odds of 10 to 1 for a split left 3 more on typical hardware, as did single losses that stayed with the spine.
- **Links that fail together** have [their own entry](suspects-simultaneous-links.md).
- **Tests.** `SuspectsTest.test_links_that_fail_at_different_times_do_not_name_their_spine` and `SlowSuspectsTest.test_names_the_outages_of_a_fault_process`.
