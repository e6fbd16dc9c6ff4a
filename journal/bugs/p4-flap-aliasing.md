# Beside a flap, P4 was `inconclusive` instead of `broken`

- **Found by** an independent test of the fluid model's growing intervals: `operator-p4-flap-aliasing`. 0.2.0 says `broken`.
- **How it showed.** A late 127-to-1 incast in an all-to-all of 260,096 writes, beside a plane that flaps with a period of 67 us, close to an interval of 2^26 ps.
- **Cause.** `LinkShares::compute_load` applies the capacity at an interval's start to all of it, so grown intervals sample the flap at one phase.
- **Fix.** A grown interval samples the capacity at a hashed multiple of the resolution, so the samples cover every phase at no further cost. Other intervals are unchanged.
- **Result.** Of 16 start times and flap phases near the verdict's boundary, 1 differs from the model with fixed intervals (`broken` for `inconclusive`), and 6 did before. An exact mean was not tried: its cost grows with the flap's edges.
- **Test.** `LinkSharesTest.GrownIntervalsUseTheMeanCapacity`.
