# The links of an arbiter that posted nothing were never scanned

- **Found by** an independent test.
- **How it showed.** A job on half of the hosts lost 64 packets to a spine that had failed between two steps.
- **Cause.** Only a post schedules a scan, and only its arbiter scans a link.
- **Fix.** Each scan sends a request to two NICs of its leaf, and one without a scan of its own scans and passes it on. The successor makes that reach all, and the NIC at twice the port makes it take a logarithmic time.
- **Rejected.** A request to every NIC of the leaf is quadratic. A chain of successors alone needs 2 us for each idle NIC, and the scan has 32 round trips.
- **Cost.** Four headers a scan, and the probes of the idle arbiters.
- **Limit.** A leaf that only receives has no NIC that could predict the step.
- **Test.** `KnownFaultTest.test_scan_of_links_whose_arbiters_post_nothing`.
