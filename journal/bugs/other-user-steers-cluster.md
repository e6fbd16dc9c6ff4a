# Another local user could steer a cluster

- **Found by** an independent test of `spray serve`: `serve/other-user-steers-cluster`.
- **Symptom.** With default options, another user injected a dead plane and joined as a worker.
- **Cause.** Without a secret the handshake proves the empty secret, which everybody knows. Loopback kept other machines out, but not other users.
- **Fix.** Without a secret, each end looks up the owner of the other socket with `sock_diag` and refuses any user but its own. The connecting end checks
  too, so a worker or a client does not hand itself to another user's process that took a dead coordinator's port.
- **Options not taken.** A secret in a file of the user's home would lock out the clients of earlier releases, which `spray serve` accepts. `/proc/net/tcp` is linear in the
  machine's sockets for each connection. Trusting root one way would give the other end a misleading message.
- **A wrong first design.** Both ends checked after the greeting. Then the first to refuse closes its socket, which has no owner any more, so the other sees only
  "connection closed" and a worker would retry for ten minutes. Each end now checks while its peer waits for a proof.
- **Cost.** One netlink request for each connection without a secret; not measured. Two users, or a user and root, now need a shared secret.
- **Test.** `cli/cluster_access_test.py`, `OtherUserTest`. One case speaks the handshake itself, since the program's own client refuses before the server can.
