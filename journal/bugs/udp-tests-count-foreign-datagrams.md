# UDP tests counted the datagrams of other tests

- **Found by** repeating the UDP tests in parallel.
- **How it showed.** `ImpairmentTest.VariesSourcePortOnEveryPlane` saw a fifth source port in 3 of 159 runs. `OneWayPlanesTest.TransfersOverOneRouteOf32InEachDirection` timed out in 2 of 437.
- **Cause.** Many tests send to a closed endpoint until their timeout, and the kernel gives its ports on 127.0.0.1 to other processes. The relay passed such datagrams to its filter.
  The filter of the second test passes only the first source port that it sees, so a foreign one cuts every route.
- **Fix.** The relay discards a datagram whose envelope names another destination. `UdpEndpointTest.CountsAndDropsStrayAndMalformedDatagrams` had the same mistake, and binds an address of its own process. No assertion has changed.
- **Test.** With foreign datagrams to every port of a network namespace, the three tests failed 13 of 15 runs before, and none after.
- **Wrong guess.** The route search was too slow for its timeout of 1 s. It passed 232 runs with threads delayed by up to 60 ms at a time, and failed only with 150 ms.
- **Left.** `BatchTest` and `PathMtuDiscoveryTest` read sockets on 127.0.0.1 directly, for a few milliseconds. Neither has failed.
