# Suspects: an incast without trimming names its receiver

Mostly fixed. An independent test of the results found it after the delivery log was added (`suspects-delivery-log.md`).

A 184-to-1 incast of 128 KiB at 25 Gbps, with `trimming = false`, `mtu = 1024`, typical hardware and no fault, named the receiver's NIC and host,
or one of its links, as `down` on 8 of 8 seeds. With trimming or ideal hardware it named nothing.

## Cause and fix

`has_own_overflow` expects a full queue to deliver at its rate just after a loss. Here no logged packet arrived from 37 to 59 us. The senders' control packets
probably occupied the port; that was not traced. Packets that were sent before the loss and arrived after the gap were in the queue throughout,
so they now count as deliveries, if the port had also delivered before the gap.

| Random runs | Before | After |
| --- | ---: | ---: |
| 300 healthy large incasts without trimming: runs with a suspect | 42 | 6 |
| 270 such incasts whose receiver is down or paused: faults missed | 20 | 32 |

Half of those runs were used for tuning; the other half went from 20 to 6, and from 10 to 18. Two healthy runs that named a component now name more.
The misses are the cost: a queue can outlast a real outage too. In 2,330 runs of other kinds, healthy or faulty, wrong suspects and misses did not change.

## What failed

- **Counting the queued packets without an earlier delivery** missed 19 faults in 120 runs, against 14 with that condition and 10 before.
- **Limiting the gap to 4 to 32 headers for each sender** left 21 to 7 of 150 healthy runs with a suspect, against none without a limit and 22 before.

Test: `test_incast_without_trimming_on_typical_hardware_names_nothing`.

## Healthy senders and links

The six remaining runs named senders or links. `is_outage` bounded the background loss rate at 60%, while such an incast loses about 80%. It now uses the measured rate of a queue that overflows, and adds the logarithm of the number of components to its threshold.
Logged losses also name nothing if their receiver lost most other packets meanwhile. Healthy incasts with a suspect fell from 3 to 0 of 150, on the runs used for tuning.

Test: `test_incast_on_two_planes_without_trimming_names_nothing`.
