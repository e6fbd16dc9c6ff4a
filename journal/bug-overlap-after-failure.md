# P3 is `broken` by writes that overlap only after a failure (open)

I found it while looking for other cases of the false verdicts in [bug-failover-verdict.md](bug-failover-verdict.md). It has no script.

One NIC writes 40 MB to one peer from time 0, and 40 MB to another from 420 us. A plane fails at 50 us. The step's slowdown is 1.002, but the recovery time is 409 us and
the pace 69%, against 0 and 100% in the control. There the first write has ended by 420 us. With the failure the two share the sender's ports, and each receiver gets less than its test expects.

Both tests would fail on a healthy fabric with that overlap. The control is compared at the same times, and does not have it. Considered, and not built:

- Always limiting a receiver to what its senders offer. The receiver's leaf does not know which of a sender's other writes are open, and an estimate from the plan would hide real dips
  in the first of several blocks. It would leave the pace as it is.
- A control whose fault starts at time 0. It would share any lasting defect of the transport, and `--control` is specified as the run without faults.

Expected-failure test: `cli/verdict_test.py`, `KnownIssueVerdictTest`.
