# The staged engine

**Problem.** One event heap moved about 0.3 M data packets a second in a prototype; the main job has
19.3 billion. The engine had to be exact, parallel, and able to save any leaf at any window.

**Chosen.** Windows of 4 link delays, run stage by stage, with the leaf index as the unit of ownership
(docs/architecture.md). An event heap in the tests is the oracle. The first run of both on a congested,
faulty scenario gave the same digest, and the tests have required that of every change since.

## Decisions inside it

| Question | Options | Choice and reason |
| --- | --- | --- |
| Departure times | Compute on arrival, as for a FIFO; or run each port over its sorted arrivals | The second. A control packet that arrives later moves every waiting data packet, and ECN at dequeue depends on later arrivals. |
| Queues between windows | A ring for each port; or no queue at all | None. 6,144 ports a leaf would be 6 MB of rings, touched sparsely. Waiting packets arrive again at their original times, and since they fitted before, they fit again. A port is then 16 bytes. |
| Time in a packet | 64 bits; 32 bits from the window; 48 bits modulo 281 s | The last, which leaves 16 bits for the tie-break in the same word. 32 bits hold 4 ms, less than one packet at 1 Mbit/s. A test runs across the wraparound. |
| Ties | Input port in rotation; a hash of the header; a draw for each stripe | A draw, carried in the key: comparing needs no header, and members of a stripe tie the same way in every plane. Equal keys fall back to the content. |
| Headers | In each packet (80 bytes); counted references; mark and sweep | Mark and sweep, once a window: no work for each packet on drop, duplicate or delivery. |
| Window starts | At the next event; on a fixed grid | The grid. The end of a step, cancellation and loss notices then happen at times that the oracle can reproduce, whatever was skipped. It costs at most one window for each burst. |
| Faults | Events; a function of time | A function. Nothing is scheduled for a flapping link, and a restored leaf needs no fault state. |
| Link signals to idle NICs | Deliver each; never wake; wake only with a transport timer | The last. Never waking is wrong: a NIC whose links are all down would miss their return and time out. Waking for any deadline made the wait for the next step cost a window for each flap. |
| Results at a step's end | End at the last completion; drain the fabric first | Drain, up to the next step's start. Late duplicates then reach the placement check, and packets are conserved in the totals. |

## What went wrong

- **A crash that was not in the sorter.** Random scenarios crashed with a stripe index out of range, and
  the sorter was read three times. The cause: one leaf's self-check had thrown, and the same thread ran
  the next leaf on buffers that still held the first leaf's packets. A round now stops at its first error.
- **The first version ran at 0.9 M packets a second**, a tenth of the guess. See engine-speed.md.
- **One random scenario in 12,000** broke the rule that a polled NIC has no deadline in the past. Looking for
  data had released a stripe and revealed an overdue one. `Endpoint::poll_stripe` now repeats until none is due.
- **Reordering the fields of a packet** for a faster lane index broke the cluster's decoder, which
  initialized them by position.
- **Three random scenarios in 5,000** (seeds 529, 1779 and 2260) gave the oracle's digest but 1 to 8 fewer lost
  packets. Nothing defined which events the counters cover when a run ends with packets in flight: the test
  assumed that every switch stage runs ahead of the NICs, but the spines and downlinks stop 2d and d before them,
  and it compared no counter at all unless the fabric was empty. Draining the fabric after the last step would
  need a new kind of round, and running the next window's first stages early would commit ports that an attached
  client can still reach. So docs/fabric-model.md now defines the end for each tier, the oracle applies that
  definition to a log of its own events, and the test compares every counter of every scenario.
- **The stricter test exposed a fault of the engine**, in a scenario written for it: a port that was busy beyond the
  next horizon was skipped although packets arrived, so its drops and peak queue were counted late, or never in the
  last step. `SwitchPorts::run_until` now wakes for such an arrival.
