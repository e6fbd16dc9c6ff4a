# Fixed: the rules for uniform loss named healthy planes and hid plain faults

- **Found by** an independent test of [the fix for loss in every plane](suspects-loss-in-every-plane.md).
- **Symptoms.**
  1. Healthy runs without trimming listed every plane, with two-packet buffers or late ECN marks.
  2. Several lossy leaves, links or NICs added their healthy planes.
  3. 0.03% loss in every plane removed a slow, delayed or dead component.
  4. Brief faults of two ports of a NIC, or of one leaf index in four planes, named nothing.
- **Causes.** `find_uniform_losses` took unmarked overflows (1) and the sum of narrower faults (2) for a plane's loss. A lossy plane is on every route, so it explained all other evidence (3). `is_random_loss` took the blurred edges of an outage, or the fault's own losses, for background loss (4).
- **Fix.** The naming of planes for uniform loss is undone. `is_random_loss` now requires that the other routes lose a third of their packets, and never applies to a plane or a leaf.
- **Failed: planes as a last resort.** They were named after all other suspects, only with trimming, and only if the loss counts of each kind of link were no more dispersed than Poisson counts. That found half of the lossy planes (492, against 759), but 600 runs with many faulty links still had 339 wrong suspects, against 211 without it. Senders avoid a link after its first losses, which probably evens out the counts, and a plane with half of its leaves lossy looks uniform.
- **Failed: other limits on `is_random_loss`.** Wrong suspects, on the runs used for tuning:

| Variant | 400 runs with one index faulty in several planes | 60 runs with uniform loss |
| --- | ---: | ---: |
| Before both fixes | 98 | 54 |
| Unchanged | 132 | 29 |
| Removed | 88 | 64 |
| Rate measured a declaration delay away from the run | 95 | 64 |
| Background loss required | 122 | 30 |
| That, and never for a plane or a leaf (chosen) | 87 | 31 |

| 150 new seeds each, with [the cable rule narrowed](suspects-cable-skew-hides-link.md) too: wrong suspects, missed faults | Before both fixes | With the first | Now |
| --- | ---: | ---: | ---: |
| Many faulty links or switches | 57, 539 | 153, 555 | 56, 549 |
| One index in several planes | 30, 183 | 27, 110 | 28, 183 |
| A fault beside slight loss in the planes, which is not counted | 3, 9 | 3, 11 | 2, 9 |
| One fault without trimming | 21, 18 | 15, 27 | 16, 22 |
| Healthy, heavily congested | 121 | 171 | 113 |
| Healthy, small buffers | 44 | 6 | 7 |

- **Cost.** Random loss in most planes is missed again. The reported ring with 30% loss names nothing, and the whole run takes 6 s.
- **Tests.** `BackgroundLossTest`. The undone rule has [a replacement](suspects-uniform-loss.md).
