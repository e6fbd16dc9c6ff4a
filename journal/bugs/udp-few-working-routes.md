# UDP: writes timed out if very few routes worked

- **Found by** an independent test of [the fix for one-way planes](udp-opposite-one-way-planes.md).
- **Cause.** The transport verifies a pair of routes with one request and its answer. Its requests back off, so one timeout tries a few dozen of the 32 x 32 pairs.
- **Fix.** After a third of the timeout without progress, the driver [tests each direction by itself](../../src/host/udp/README.md#route-search), with 3 x 32 datagrams. Both ends then use the routes that worked.
  A pause of flow control lasts at most a quarter of the timeout, so it starts no search.

Two processes behind a TUN switch, with a timeout of 2 s and three writes of 64 B or 1 MiB. Seeds with a timeout, or with no completion in 60 s:

| Working routes | Before | After | Slowest write after |
| --- | ---: | ---: | ---: |
| One plane in each direction, none in both | 17 of 24 | 0 | 1.0 s |
| One forward route | 17 of 24 | 0 | 1.5 s |
| One route in each direction | 24 of 24 | 0 | 1.3 s |
| The same, changed every 3 s, in a stream of 13 s | 3 of 3 | 0 | 1.4 s |
| All, after 1.5 s of 90% loss | 0 of 24 | 0 | 1.7 s, as before |

- **What failed.** The first version answered every search. 1,600 senders and their receiver on two cores of an overloaded machine, with a timeout of 1 s, then failed 1,384 to 2,856 of 3,200 writes, against 1,135 to 1,374 without the search.
  An overloaded receiver now answers a route probe with a keepalive, like a query: 0 to 1,414 failed, against 1,543 to 2,632 in the alternating runs. With 1.5 s no write failed even in the first version.
- **Cost.** Each connection to a dead or stopped peer sends up to six rounds of 32 small datagrams. After a search, a repaired route carries no data for up to two timeouts.
  A lasting fault costs another stall after each two timeouts. The datagram kind is new in format 5, which 0.2.0 already refuses.
- **Tests.** `OneWayPlanesTest`.
