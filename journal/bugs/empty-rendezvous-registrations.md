# Empty rendezvous receives each registered a region

- **How it showed.** As a load-dependent failure of a provider test in CI, on `spray serve`.
- **Cause.** Each granted receive registered its buffer, even an empty one, and a registration is a round trip to the simulated cluster.
- **Fix.** Granted receives end in order, so consecutive empty ones share the region of the last (`MessageReceiver::flush_grants`).
