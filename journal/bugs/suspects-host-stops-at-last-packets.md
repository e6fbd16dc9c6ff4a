# Suspects: a host that stops during a step's last packets names healthy leaves

Fixed. An independent test of the results found it after the delivery log was added (`suspects-delivery-log.md`).

In a 1 MiB ring of 8 hosts on typical hardware, a crash at 22 us named leaves and planes as `down`, and not the host, on 3 of 15 seeds.
With unequal cables, a stripe at the edge of the outage loses some planes and delivers others. `find_run` counts it as an arrival for the host, but as a loss for each plane's leaf.

The last retransmissions also use few planes, so a leaf's score in one plane beat the host's mean over all planes.

A run of losses in one plane is now ignored if they all go to one host, and that host received nothing in any plane during the run's second half.
A first version indexed a host component in fabrics with one NIC for each host, which have none, and crashed on the random runs.

Of 387 rings with a host that stops near the last packets, 3 named a healthy component before, and none after. Of 213 with a leaf down in several planes at such a time,
65 did before and 66 after. Two of them now name the one host that the few lost packets were sent to.

Test: `test_host_that_crashes_during_the_last_packets_names_no_leaves`.

## A dead leaf that read as a host

`list_equivalent_leaves` required lost outbound packets of the host, which excluded the senders' leaf. It now requires them of the leaf, and `share_leaf_candidates` adds those leaves to concurrent suspects on their routes.
A NIC or a host is also refuted if it lost nothing in half of its planes, and its losses are checked only in the planes of its events.

Of 150 runs with such leaves, used for tuning, those with a wrong suspect fell from 10 to 1, and missed faults from 44 to 4. The cost: 28 of 44 stopped hosts or NICs are named alone, and 32 were before.

Test: `test_leaves_that_fail_during_the_last_packets_are_candidates`.
