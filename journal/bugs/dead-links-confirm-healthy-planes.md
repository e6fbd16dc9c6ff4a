# Many dead links confirmed healthy planes

- **Found by** an independent test at scale.
- **How it showed.** With 5% of the links dead, suspects.csv confirmed all eight planes. Among 131,072 NICs, signalled outages of single ports confirmed healthy NICs.
- **Cause.** Probes and late reports of dead links come when little else is sent, so together they fit an outage of the whole fabric, and a component with more events was never discounted by one with fewer. A port's signal at a time without logged packets fitted any component that contains the port.
- **Fix.** Events on the routes of a dead link are no evidence for a switch or plane. A signalled outage needs signals from at least half of the component's ports.
- **Tests.** `SuspectsScaleTest.test_many_dead_links_name_no_plane` and `test_signalled_outage_of_one_port_is_not_that_of_its_nic`.
