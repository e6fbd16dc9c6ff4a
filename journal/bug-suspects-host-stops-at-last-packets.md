# Suspects: a host that stops during a step's last packets names healthy leaves

Open. An independent test of the results found it after the delivery log was added (`suspects-delivery-log.md`).

In a 1 MiB ring of 8 hosts on typical hardware, a crash at 22 us names leaves and planes as `down`, and not the host, on 3 of 15 seeds.
With unequal cables, a stripe at the edge of the outage loses some planes and delivers others. `find_run` counts it as an arrival for the host, but as a loss for each plane's leaf.

Test: `test_host_that_crashes_during_the_last_packets_names_no_leaves`, an expected failure.
