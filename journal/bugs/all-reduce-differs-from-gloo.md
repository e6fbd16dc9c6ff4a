# An all-reduce differed from Gloo's

- **Found by** an independent test.
- **How it showed.** With three ranks, 727 of 3,500 sums of a transposed tensor differed by rounding. `MIN` and `MAX` differed for NaN and signed zeros, and a Boolean sum in its bytes.
- **Cause.** The ring divided a row-major copy, where Gloo divides the memory. ATen's extrema propagate NaN, where Gloo keeps the local value unless a comparison holds.
- **Fix.** The ring takes a dense tensor in the order of its memory. Ranks may still differ in their strides, which Gloo sums wrongly: each message has a hash of the layout, and a rank learns of any difference before it first writes. All then repeat the call in row-major order. An exchange of layouts beforehand would have cost every all-reduce a barrier. The extrema and the Boolean sum are Gloo's, except that the latter saturates instead of wrapping to false.
- **Limit.** The sign of a computed NaN follows the compiler's order of operands. With either order, 0.2% to 80% of the bytes of a tensor of special values differed from Gloo's for some type, so the test compares NaN as one value.
- **Test.** `ReductionTest` in check_matching.py, and `GroupTest.OtherLayoutOnOneRankChangesNoBuffer`.
