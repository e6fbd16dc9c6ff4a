# P3 on the default fabric

## Problem

All-to-alls and rings of 1 to 64 MB missed P3 on the default fabric. `bench/transport/survey_default_failover.py` draws such jobs with one failure, and counts every exceeded limit, also one that a control run would share.

## What failed

| Tried | Result |
| --- | --- |
| Turns that shorten with the receiver's sender count, also with a hint or a long round | Connections change at different times, and the pace beside a dead leaf fell from 0.76 to 0.85 to 0.55 to 0.78 |
| Short turns from the failure on, at each NIC that lacks a port | Four packets gain nothing, two give a pace of 0.86 to 0.95 and one 0.88 to 0.99, but cost 0.6% and 1.2% of the step |
| Short last turns only towards the peers that have the port | The other connections gain half a stripe each at the change, and healthy receivers dip to 79% then: 5 misses of 12, against 6 without short turns and 0 if all change together |
| Turns of four or two packets in large all-to-alls without a hint | 11 misses of 20 fell to 5 and 9. The dips move to the last 100 us. Each port's arrivals become random, so the trims rise, and the time from 1.019 to 1.023 and 1.028 |
| A ring's turn towards a peer with seven ports counts as 7/8 | 7 misses of 120, as without it |
| A weight that gives a lagging connection exactly its share of the backlog | 4 misses of 160, as without it |
