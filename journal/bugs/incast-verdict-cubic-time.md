# Judging many late incasts took cubic time

- **Found by** an independent test of the [second judgement](incast-verdict-leaf-capacity.md), which caused it: `verdicts-p4-cubic-time`.
- **How it showed.** 512 late incasts with common senders took 37.6 s for a step, and 3.1 s before that change.
- **Cause.** Every competitor was visited and sorted for each set of links, late block and interval.
- **Fix.** The intervals start at the first post of any judged block on those links, so the blocks reuse each interval's demands and subtract their own. The job takes 8.2 s.
- **Cost.** A cache of up to about 524,288 demands. A block's first interval can start before its first post.
- **Test.** `LinkSharesTest.BlocksReuseTheLoadOfEachInterval` counts the intervals that are computed.
