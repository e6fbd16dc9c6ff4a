# Idle connections without the secret ended a coordinator

- **Found by** an independent test of `spray serve`: `serve/idle-connections-end-run`.
- **Symptom.** 1,100 silent connections to a server with 1,024 descriptors made its next checkpoint fail, and it exited with status 3. A worker's port had the same fault.
- **Cause.** The listener accepted without a bound, and each connection kept its descriptor for 20 s.
- **Fix.** `HandshakeLimiter`, in the listener that coordinators, sweeps and workers share: unfinished handshakes get a quarter of the descriptor limit, at most 4,096. Beyond that the
  host with the most loses its oldest, so one host's flood does not close the handshakes of workers elsewhere. To stop accepting instead would have left workers behind the flood in the backlog.
- **A wrong first test.** It counted descriptors after the last connection was accepted, and passed on the old code, which got there after two timeouts.
- **Test.** `cli/cluster_access_test.py`, `IdleConnectionTest`.
