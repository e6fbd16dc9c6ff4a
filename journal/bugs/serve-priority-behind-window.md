# High priority had no effect behind 16 MiB on `spray serve`

**Found by** an independent test of libspray's clients. Script: `clients/priority-hidden-by-window`.

**Symptom.** After 32 MiB to each of two peers, 4 KiB with high priority to the second ended after 704 us, as without the flag. Expected: 376 us.

**Cause.** The client keeps a write until less than 16 MiB is outstanding to its peer, so the NIC did not see the flag.

**Fix.** While a write with high priority waits in the client, every earlier write that goes to the NIC carries the flag. If none at the NIC has it yet,
the next one passes the full window. The script reads 376 us in three of three runs.

Admitting everything up to the flagged write would void the window. A command that raises a connection's priority would need a new protocol version.

**Cost.** One more write in the worker's memory for each such peer.

**Test.** `WriteTrackerTest.GivesNicPriorityOfWriteBehindFullWindow`.
