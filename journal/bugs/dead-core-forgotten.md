# A dead core lost data in every step

- **Found by** an independent test.
- **How it showed.** About 230 packets were lost in each later step.
- **Cause.** No scan covered the cores, and a core's hold-down ended in the gap.
- **Fix.** The arbiter of a leaf's link to a spine probes that spine's cores before a step, and notifies its leaf. The retirement lasts one period, so it needs no directory and no notice of a repair.
- **Wrong guess.** That knowing the core is enough. All NICs then moved its stripes to the other core in every plane, and steps took 68 us, where they had taken 56 with the losses.
  The slot now idles unless the other cores can carry the pod's uplinks: 55 us, and 54 without the fault.
- **Cost.** At most one probe for 32 data packets, in the gap, on fabrics whose labels name cores.
- **Left.** The scan begins with the third step. With one core a spine, or entropy labels, there is none.
- **Test.** `CoreScanTest`.
