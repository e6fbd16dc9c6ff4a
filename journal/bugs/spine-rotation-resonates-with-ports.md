# A write on an oversubscribed leaf never ended

- **Found by** an independent test, in a run with two spines and many lossy links.
- **How it showed.** `step 60 cannot progress`: a connection sent nothing more, and had no packet in flight whose timer could fail it.
- **Cause.** Two ports became ready in turn, and each attempt without a route advanced the write's spine. With two spines, one port therefore met its retired spine every time, and a congested NIC takes no detour.
  The other port had no route at all, and waited for the first. Two ports with one retired spine each can resonate in the same way.
- **Fix.** After as many attempts without a route as the NIC has routes, a detour is free.
- **Test.** `SpineRotationTest`. Later changes have shifted the timing of that run, so it no longer shows the bug.
