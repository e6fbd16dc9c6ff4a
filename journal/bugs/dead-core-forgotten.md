# A dead core lost data in every step

- **Found by** an independent test.
- **How it showed.** About 230 packets were lost in each later step.
- **Cause.** No scan covered the cores, and a core's hold-down ended in the gap.
- **Fix.** The arbiter of a leaf's link to a spine probes that spine's cores before a step, and notifies its leaf. The retirement ends by itself, so it needs no directory and no notice of a repair.
- **Wrong guess.** That knowing the core is enough. All NICs then moved its stripes to the other core in every plane, and steps took 68 us, where they had taken 56 with the losses.
  The slot now idles unless the other cores can carry the pod's uplinks: 55 us, and 54 without the fault.
- **A regression,** found by an independent test. The retirement first lasted a whole period, and made the core a suspect for retransmissions without end. A core that was repaired after the scan stayed unused (11,141 us for 8,272),
  and if its only sibling then failed, the writes timed out. It now lasts 64 round trips and a first hold time (8,447 us), and has no later effect. `RepairedCoreTest` has both.
- **Cost.** At most one probe for 32 data packets, in the gap, on fabrics whose labels name cores.
- **Left.** The scan begins with the third step, and a step that outlasts the retirement finds the core again by its losses. With one core a spine, or entropy labels, there is none.
- **Test.** `CoreScanTest`.
