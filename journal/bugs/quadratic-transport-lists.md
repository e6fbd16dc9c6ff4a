# Quadratic searches in the receiver and the sender

Scripts: `clients/quadratic-delivery-list`, `follow-up/descending-writes-restart-worker`. Found by independent tests of the client library and of `spray serve`.

## Symptoms

- With 1% loss on UDP, a receiver of 200,000 small writes with immediate was silent for longer than a timeout of 150 ms.
- 130,000 writes at descending offsets from each of 8 clients tripped the watchdog of `spray serve`.

## Causes

- Behind a lost packet, each write that arrived out of order walked the list of up to 32,768 waiting deliveries.
- Each write that did not continue an ascending run was compared with every incomplete write.

## Fix

- Waiting deliveries are in a `SequenceHeap`.
- `OverlapIndex` scans 32 writes, and keeps more in an ordered set. Bounds of the incomplete ranges would have fixed descending offsets, but not scattered ones; a wait after some thousand
  writes would limit the rate on long links. The set follows from the queue, so checkpoints do not hold it.

A third search of this kind, of all stripes for each failed connection, went with [the limit on stripes](dead-peers-use-all-stripes.md).

The first script has no timeout in 6 trials, and the second ends in 3.0 s, as with ascending offsets.

## Tests

`WaitingDeliveryTest` and `OverlapIndexTest`. They assert results, not times: their sizes make the old searches take 10^10 and 10^11 steps.
