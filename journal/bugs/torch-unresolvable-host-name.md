# A host name that did not resolve ended init_process_group

- **Found by** an independent test.
- **How it showed.** Without `MASTER_ADDR` it raised `socket.gaierror`, where Gloo uses the loopback.
- **Cause.** The default address is the route to the host's own name.
- **Fix.** It is then 127.0.0.1. A group with other hosts takes the route to one of those, or fails with a message.
- **Test.** `ErrorTest.test_host_name_that_does_not_resolve` in check_calls.py.
