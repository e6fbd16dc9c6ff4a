# The loss tests after a flap of 200 us broke P4 for 15 s

- **Found by** an independent test.
- **How it showed.** After a plane had flapped, the p99 of a 512-to-1 incast of 16 kB was up to 6.2 times the fair share in every second step.
- **Cause.** Each sender tested its own port towards its latest peer, the incast's receiver. The probes overflowed that control buffer, so the tests failed and were repeated.
- **Fix.** Such a test goes to a random NIC of another leaf, as that of a link does.
- **Result.** The worst step has 2.2 to 2.6 times the fair share. 30 steps send 0.5 million control packets for 3.2 million, and drop none.
- **Cost.** 40 new jobs beside a lossy or flapping port, leaf or plane take 1.001 times as long, at worst 1.02.
- **Test.** `RepairedPlaneIncastTest`.
