# The critical path booked a fault at an all-to-all's receiver as queueing

- **Found by** an independent test of the operator's tools. 0.2.0 has it too.
- **How it showed.** A 2 ms pause of one host took two all-to-alls from 340 to 2,586 us, with `fault_ns` 0.
- **Cause.** `PathTracer::find_load` chose one end of a write by its bytes alone, and the faults were applied only to that end.
- **Fix.** The bound is the largest of the connection's and both ends'. Only the report changes.
- **Test.** `CriticalPathTest.ChargesAFaultAtEitherEndOfAnAllToAll`.
