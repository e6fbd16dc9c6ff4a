# An incast in each step hid gray links and dead leaves

- **Found by** an independent test at scale.
- **How it showed.** 100 steps that end with an incast listed 0 of 19 links that drop 2%, and 300 steps with pods 0 of 8 dead leaves.
- **Cause.** A link's congested epochs were a mask modulo 64, merged over all steps, so a trim at any time excused every reported loss.
- **Fix.** A leaf logs its congested epochs for one step. `append_step_evidence` then stores the congestion in each loss and logged stripe, and discards the log. A trim excuses the losses of one plane only if the headers can have filled their queue, or the component carries more than its counterparts. With pods, an outage is compared with the round trip of its own routes. See [the design](../suspects-many-steps-and-faults.md).
- **Tests.** `SuspectsScaleTest.test_incast_in_each_step_hides_no_gray_link`, `EvidenceTest`, `CongestionLogTest`.
- **Cost.** 16 bytes for each link of a leaf with marks, and at most 128 more during a congested step; small fabrics at most 4 MiB in all.
