# P3 was `broken` by writes that overlap only after a failure

I found it while looking for other cases of the false verdicts in [bug-failover-verdict.md](failover-verdict.md). It has no script.

One NIC writes 40 MB to one peer from time 0, and 40 MB to another from 420 us. A plane fails at 50 us. The step's slowdown is 1.002, but the recovery time is 409 us and
the pace 69%, against 0 and 100% in the control. There the first write has ended by 420 us. With the failure the two share the sender's ports, and each receiver gets less than its test expects.

Both tests would fail on a healthy fabric with that overlap. The control is compared at the same times, and does not have it. Considered, and not built:

- Always limiting a receiver to what its senders offer. The receiver's leaf does not know which of a sender's other writes are open, and an estimate from the plan would hide real dips
  in the first of several blocks. It would leave the pace as it is.
- A control whose fault starts at time 0. It would share any lasting defect of the transport, and `--control` is specified as the run without faults.
- Counting the posts that really found a backlog, in both runs. A slow transport would cause such overlaps, and so excuse itself.

The fix is in `report/write_overlap.cpp`. A fluid queue for each sender of the failing window's receiver runs over the planned posts, at the healthy capacity and at 85% of the surviving one.
If the failure causes most of the backlog that a post finds, and the window lies in that busy period, the verdict is `inconclusive` and says why. Only the worst window of each test is known, so it cannot be `held`.

An independent test of this fix (`v2-results-one-byte-excuses-dip`) turned `broken` into `inconclusive` with writes of 1 byte. The overlap must now exceed the 15% of the window that the tests tolerate. A large one still excuses a dip of any depth.

Tests: `test_overlap_with_one_byte_excuses_no_dip`, `test_writes_that_overlap_only_after_a_failure_are_no_dip` and `test_overlap_that_only_a_slow_transport_has_excuses_no_dip` in `cli/verdict_test.py`.
