# Many injected faults stalled the coordinator, and a failed injection hid its fault

Found by independent tests.

After an injection of 65,536 faults, each join blocked the coordinator for minutes, because the union of two lists of faults was quadratic. It now counts in a hash map, and returns at once for equal lists.
The test is `test_a_worker_joins_after_an_injection_of_every_link`.

If the coordinator died before it confirmed a fault, `spray inject` said only "connection closed", and a repeat would have injected the fault twice. It now asks for the status first.
A failure of that says that the fault was not injected, and any later one that the run may have it. The test is `InjectionFailureTest`.
