# Open: random loss in every plane names healthy links and spines

- **Found by** an independent test of the reports. 0.2.0 names nothing in that run, not even the planes.
- **How it showed.** With 1% corruption in every plane under a 32 MiB permutation on 64 hosts, seed 1 named 14 healthy fabric links.
  Of 200 long runs with corruption in every plane, 26 have a wrong suspect.
- **Cause.** Late packets reveal these links, not losses. Each has a lasting delay that rose abruptly in both directions, at 97 to 100% of its nominal traffic.
  Presumably senders leave and rejoin a link after a chance run of losses, and at full load the resulting queue never drains.
- **Failed.** Removing each delayed fabric link with 95% of its nominal traffic in a uniformly lossy plane cleared that seed. In 100 runs on 32 NICs, half with a slow or delayed link too,
  the runs with a wrong suspect fell only from 23 to 17, since healthy spines and avoided links stayed, and two real links at 80 Gbps were no longer named. It was dropped.
- **Test.** `test_corruption_in_every_plane_at_full_load_names_no_healthy_link` is expected to fail.
