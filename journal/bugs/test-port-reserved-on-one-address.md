# A test reserved its port on one address and bound it on all

- **Found by** CI: an `mpi_serve` seed of the checker failed with "Address already in use".
- **Cause.** The test bed held the coordinator's port on 127.0.0.1, and the coordinator binds 0.0.0.0. The workers start first and bind a free port on 127.2.x.y, which could be the same one.
- **Fix.** The holder binds the coordinator's address. `ClusterTestCase.reserve_port` had the same mistake, since a proxy binds its port on 127.0.0.2; it now holds the port on every address.
- **Test.** None of its own: the kernel chooses the colliding port, once in thousands of binds.
