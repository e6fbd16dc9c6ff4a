# A degraded NIC gets a second group of suspects

- **Found by** an independent test of the fixes to [reply copies](bug-reply-copies-fill-slow-nic.md) and [probe intervals](bug-delay-thins-out-probes.md), which made it more frequent.
- **How it shows.** A NIC at 400 Mbit/s is named first, and a second group lists one of its links, that link's leaf and the plane. With a timeout of 2 ms: 19 of 20 seeds, 5 before those fixes, and none in 0.2.0. With the default timeout it is 18 of 20 before and after.
- **Cause.** Not traced. One plane's losses are attributed apart from the NIC's.
- **Why it is open.** No fix was tried. Those fixes stay, since their bugs failed writes.
- **Test.** Expected failure: `KnownIssueSuspectsTest.test_degraded_nic_with_a_short_timeout_is_the_only_suspect`.
