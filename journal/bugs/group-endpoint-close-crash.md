# NCCL and PyTorch: a healthy close could crash

- **Found by** the checker's NCCL ranks: one SIGSEGV in about 4,400 closes.
- **Cause.** `~GroupEndpoint` destroyed the messenger and recorded no failure. Its progress thread lives until the members are destroyed, and a poll in between rethrew a null exception.
- **Fix.** The destructor records a failure. `GroupEndpointTest` holds the lock for a second in that destructor, which crashed the old code.
