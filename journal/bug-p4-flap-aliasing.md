# Beside a flap, P4 can be `inconclusive` instead of `broken` (open)

- **Found by** an independent test of the fluid model's growing intervals: `operator-p4-flap-aliasing`. 0.2.0 says `broken`.
- **How it showed.** A late 127-to-1 incast in an all-to-all of 260,096 writes, beside a plane that flaps with a period of 67 us, close to an interval of 2^26 ps.
- **Cause.** `LinkShares::compute_load` applies the capacity at an interval's start to all of it, so grown intervals sample the flap at one phase.
- **No fix was tried.** One would average the capacity over the interval, at a cost that does not grow with its length.
- **Test.** `KnownIssueFlapAliasingTest`.
