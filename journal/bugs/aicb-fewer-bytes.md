# The AICB import sent too few bytes for ranks that share a host

- **Found by** the project's own record, and shown by `results/known-C12-aicb-fewer-bytes`: 57% of SimAI's bytes for 8 ranks on 2 hosts.
- **Which count is right.** The file names a collective and its buffer, not an algorithm. The import assumed a hierarchical one, which sends (h - 1)/h of the buffer out of each of h hosts. The file's own
  simulator runs rings through all n ranks, which send (n - 1)/n, and the import follows that simulator in everything else. So the larger count is the one that a user expects.
- **Fix.** The block's size is scaled so that its ring of h hosts sends those bytes. It keeps h - 1 rounds: in the flat ring a NIC's chunk depends on the one that arrived m steps earlier, so its chain across hosts
  is about as long. The time inside a host uses the same rings.
- **Cost.** Imported scenarios with several ranks of a group on a host are larger, by up to a factor of 2 on two hosts. Scenario files that were imported earlier are unchanged.
- **Changed tests.** Two expected sizes in `aicb/converter_test.cpp` encoded the old count.
- **Test.** `ConverterTest.AnAllReduceSendsTheBytesOfARingThroughAllRanks`.
