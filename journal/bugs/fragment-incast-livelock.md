# On a narrow path an incast delivered nothing

- **Found by** an independent test of UDP: `udp/fragment-incast-livelock`.
- **Cause.** One queue of 64 partial packets served all peers. With more interleaved, each was evicted before its next fragment.
- **Fix.** Each peer has 128, which last until the timeout. Beyond 64 MiB in all, a peer's new packet replaces its newest, so its older ones complete and every peer makes progress.
- **Options not taken.** Random eviction still livelocks when far more packets interleave than fit. Refusing new packets would let the remains of lossy paths block the table.
- **Tests.** `ReassemblerTest.JoinsTheInterleavedPacketsOfAnIncast`, `EveryPeerCompletesAPacketBeyondTheMemoryLimit`.
