# UDP: address resolution lengthens an outage beyond the timeout

- **Found by** an independent test of the limit for unresolved neighbors (`udp-arp-outage-below-timeout`). 0.2.0 has it too.
- **How it showed.** An outage of 4.5 s that also removed the ARP entry ended a write as `timeout` at the default of 5 s, in 3 of 3 runs. With the entry kept, or after a carrier loss of 3.8 s, it succeeded.
- **Likely cause,** not verified. The kernel repeats an ARP request only once a second, so the path stays unusable for up to that long after its repair.
- **No fix was tried, and there is no test.** The case depends on the phase of the kernel's timer in wall time.

## Resolution

`network.SlowOutageTest` fixes the phase by flushing the entries as the outage begins. It failed 3 of 3 runs. Beyond loopback the timeout is now longer by the interval of the requests and a margin: a quarter, at most 1.25 s.

An extension only while netlink shows an unresolved neighbor would keep 5 s for other silences. It was not built, because the lost entry can be the peer's or a router's. With a timeout below 4 s the quarter does not cover the whole interval.
