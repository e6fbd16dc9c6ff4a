# Data probes on a dead plane hid the only working one

- **Found by** a random survey of two faults. 0.2.0 fails the same job in 14 of 14 seeds.
- **How it showed.** One of a NIC's two links was dead, and the other plane had a round trip of 20 ms. Writes ended as `timeout` in 10 of 28 seeds.
- **Cause.** Only a reply to a silent connection selected its route. A data probe ended each silence within microseconds, and took the dead plane again.
- **Fix.** A slow reply also selects the route during a data probe, if there is none. No seed fails.
- **Cost.** Of 400 random jobs with a slow plane and a failing link, none has a failed write instead of 3. 12 are over 1.3 times faster and 4 that much slower, up to 1.49.
- **Test.** `RegressionTest.DataProbesOnADeadPlaneDoNotHideADelayedOne`.
