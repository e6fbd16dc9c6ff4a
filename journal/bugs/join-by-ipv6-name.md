# Workers that joined by a name listened on the wrong address family

Found by an independent test of the cluster (`cluster/join-by-ipv6-name`): all workers but one were quarantined on a healthy network.

**Cause.** A worker chose its listener's family by a colon in the text of `--join`. The coordinator publishes the source address of the
connection, whose family the resolver chooses.

**Fix.** A worker listens on both families if the kernel has IPv6, whatever `net.ipv6.bindv6only` says. The same mistake had a mirror image: a
coordinator at `[::]` published an IPv4 worker as `::ffff:192.0.2.1`, which a machine without IPv6 cannot connect to. It now publishes the
IPv4 address; no test has such a machine.

**Test.** `cluster_address_test.SlowAddressTest.test_workers_that_join_by_the_name_of_an_ipv6_address_reach_each_other`.
