# A slow or delayed link cost many times a dead one in later steps

Scripts: `transport/slow-link-timer-ratchet`, `transport/delayed-port-stall`, `transport/repaired-plane-unused`. Found by an independent test of the transport.

| Symptom | Cause | Fix | Now |
| --- | --- | --- | --- |
| One link at 100 Mbit/s: later steps took 24 times as long as with it dead | Packets left in its queue arrived after the step. Each ACK raised the idle NIC's loss timeout by a quarter | A late ACK counts only while its connection has unacknowledged packets, and in a stall only if it reports new bytes | 1.0 times |
| 1 ms of delay on one link: no goodput for 594 us in each later step | The hold-down ended with the excess delay still known. A long write had slack for it, but its sequence range did not | The slack is at most the sequence range, and the delay ends with the hold-down | As with the link dead |
| After 30 ms of delay on a plane, it stayed unused for three more steps | A late probe reply stopped all of the NIC's path timers for four round trips of that probe | It postpones only that plane's probes, by at most the longest hold-down | Used in the next step |

In 240 random jobs beside one degraded component, 14 took over 1.2 times as long as with it dead, up to 18 times. Now 6 do, up to 1.36 times: five slow switches or links, and one plane that duplicates packets.

The first version also ignored the trim of a packet that was already placed. An independent test found that an all-to-all with one NIC at 10 Gbit/s then took 3.0 to 3.4 ms instead of 1.7 to 2.0:
such trims are the sign that needless repeats fill the queue. `DegradedComponentTest.TrimmedRepeatsLengthenTheTimersOfASlowNic` covers it.

A decay of the round-trip peak with idle time was not needed, and would repeat a deep buffer's spurious retransmissions in each step.

## Tests

`LaterStepTest`, one for each row.
