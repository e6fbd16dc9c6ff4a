# The critical path booked a fault at an all-to-all's receiver as queueing

- **Found by** an independent test of the operator's tools. 0.2.0 has it too.
- **How it showed.** A 2 ms pause of one host took two all-to-alls from 340 to 2,586 us, with `fault_ns` 0.
- **Cause.** `PathTracer::find_load` chose one end of a write by its bytes alone, and the faults were applied only to that end.
- **Fix.** The bound is the largest of the connection's and both ends'. Only the report changes.
- **Test.** `CriticalPathTest.ChargesAFaultAtEitherEndOfAnAllToAll`.
- **A regression of that fix.** A second independent test found 120 us charged to a receiver whose fault cost 2 us. The bound of the ends ignores the uplinks, and bytes that arrived before a late sender started.
  Faults now get at most the step's time beyond its fault-free ideal, which covers both (`ChargesNoFaultForTheTimeThatTheUplinksNeed`). The latest waits on the path are charged first.
- **And of that limit.** A third test found an outage shown as queueing, because an unrelated block set the ideal time. The limit no longer applies to a write's own connection or its last packet (`ChargesAnOutageBesideALongBlock`).
  It still hid a fault that only slows a whole port in that situation, until the limit also took [the last block's own bounds](../unattributed-time.md).
