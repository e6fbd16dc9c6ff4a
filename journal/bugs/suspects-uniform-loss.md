# Fixed: random loss in most planes is missed, and names healthy links

- **Found by** an independent test of the results. [An earlier fix](suspects-loss-in-every-plane.md) [was undone](suspects-uniform-loss-regressions.md).
- **Cause.** A component was named only if it stood out from the other planes. Senders avoid some links by chance, and those did stand out.
- **Fix.** `add_uniform_losses` runs last, so it hides no other fault. It takes the corrupt and the unexplained logged packets that pass no suspect, and names their narrowest common component in each plane.
  The losses must pass an occupancy test and a chi-squared test over connections, pairs of leaves and links, where a route inside a leaf has half the links. `remove_similar_parts` then removes the suspects whose logged losses a wider lossy one explains.
- **Result.** 200 new runs with 0.1 to 30% loss or corruption in most planes: runs with a wrong suspect 25 to 3, missed faults 749 to 82. 190 new runs with 2 to 20 faults of one kind: wrong suspects 54 to 47, misses 486 to 468.
- **Failed.** The occupancy test alone named the planes when many NICs were lossy: 275 wrong suspects in 479 runs, against 172. Accepting a single plane found a few more faults but added a wrong suspect.
  The edges of an outage of all planes passed for uniform loss, so losses of whole stripes no longer count. A slow link under a lossy leaf was removed, so parts with late packets stay.
- **Cost.** A lossy receiver of an incast has its leaves and the planes as candidates. If all leaves or all spines are lossy, the planes are named. So they were in one run with many lossy NIC links and few losses on each.
- **Tests.** `BackgroundLossTest`.
