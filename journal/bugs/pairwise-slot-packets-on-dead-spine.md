# With one port, a dead spine took a pairwise exchange to 70%

- **Found by** an independent test.
- **How it showed.** Steps took 1,357 us for 1,033, long after the failure was known.
- **Cause.** A slot request or reply took two planes against a loss, which is one packet with one port, on a random spine. Each loss stalled all members for three round trips.
- **Wrong guess.** That the slots ignore a sender's idle slots. The writes took 36 us each, with gaps of 28 us between them and no trim.
- **Fix.** With one plane, the two copies take different spines.
- **Result.** 1,080 us. 30 new exchanges beside a dead spine or link go from 1.347 of their ideal time to 1.123, and 12 healthy ones from 1.053 to 1.045. 28 of the 30 still have a receiver below 85% in some window.
- **Cost.** Two more headers a round, with one plane.
- **Test.** `SlowPairwiseFailoverTest.test_slot_packets_of_one_port_bypass_a_dead_spine`.
