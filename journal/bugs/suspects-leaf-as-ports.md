# A signalled leaf failure read as its NICs' links

- **Found by** an independent test of the results (`results/suspects-one-plane-leaf`: 32 links, with one port for each NIC) and one of the operator's tools (`operator-suspects-dead-leaf-blames-ports`: 5 links in a 32-to-1 incast).
- **Cause.** Port signals were compared with all ports that a leaf could have. Uncabled ports do not exist, and an idle NIC logs nothing, so the leaf seemed to have signalled on few of them.
- **Fix.** The exposure of port events is the cabled ports of NICs with traffic. NICs that were idle only at that time are covered by [the common causes](suspects-parts-of-one-fault.md); where no stripe was sampled,
  the wider component is a candidate. One slow packet now weighs 4 packets and not 16, since a slow port reports only the packets that wait: a slow plane under light load had given 12 links.
- **Not chosen.** Logging the signals of idle NICs would cost time for each flap of an idle fabric, and would not help with slow ports.
- **Tests.** `SuspectsTest.test_dead_leaf_with_few_active_nics_is_named` and `test_dead_leaf_of_one_plane_nics_is_named`.
