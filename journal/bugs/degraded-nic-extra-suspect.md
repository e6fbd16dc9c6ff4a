# Fixed: a degraded or flapping NIC gets a second group of suspects

- **Found by** an independent test of the fixes to [reply copies](reply-copies-fill-slow-nic.md) and [probe intervals](delay-thins-out-probes.md), which made it more frequent.
- **How it showed.** A NIC at 400 Mbit/s was named first, and a second group listed one of its links, that link's leaf and the plane: 19 of 20 seeds with a timeout of 2 ms. A NIC that flaps and delays got up to four of its links as well.
- **Causes.** `is_cause` compared one kind of loss, although a logged outage has both single losses and lost stripes. Where the NIC's evidence was incomplete for a while, its ports became faults that were not concurrent with it.
- **Fix.** Both kinds count. `merge_nic_ports` gives a faulty NIC those of its ports that are like its others. A NIC whose port reports a low rate stays `slow`.
- **Result.** 200 new runs with one faulty NIC: wrong suspects 4 to 0, right symptoms 137 to 151, 20 misses as before. One-way loss of 10% and outages of 100 us named nothing wrong in the 1,000 runs used for tuning.
- **Failed.** Removing every spurious loss under a wider delay removed one wrong suspect and one real fault in 1,200 survey runs.
- **Tests.** `FaultScopeTest`.
