# Each fault process on one-plane NIC links kept 1 MiB

- **Found by** an independent test.
- **How it showed.** 4,500 processes on 16,384 hosts exhausted 3 GiB.
- **Cause.** Each had a table of the cabled ports.
- **Fix.** The port is computed from its index: 18 MiB in all.
- **Test.** `LimitsTest.TheLinksOfOnePlaneNicsAreThoseOfTheTopology`, `InputLimitTest`.
