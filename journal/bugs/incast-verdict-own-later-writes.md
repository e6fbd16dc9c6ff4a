# A connection had a share for each block, which made an incast `held`

- **Found by** an independent test of the [second judgement](incast-verdict-leaf-capacity.md), which caused it: `verdicts-p4-held-by-own-later-writes`.
- **How it showed.** On one spine, 512 senders posted three blocks to one NIC. The first took 3.4 to 3.6 times its fair share and was `held`.
  The same mistake with neighbors: beside 200 blocks on 7 connections, an incast was `held` where a separate max-min model gives 4.62.
- **Cause.** Each block's writes were further connections, although those of one connection queue behind each other.
- **Fix.** For `held`, no write to the judged receiver competes, and a connection's share belongs to its oldest open write.
  Links that carry only writes to the receiver are not judged again. The first case is `broken` and the second `inconclusive`.
- **Check.** The 320 random jobs of the second judgement have the same verdicts; the ratio changes in 11.
- **Cost.** An incast that only its receiver's other writes and its neighbors' together explain is `inconclusive`.
- **Wrong guess.** That large writes would show the second case. Those that wait have no rate, so only the blocks within one window counted twice.
- **Tests.** `test_later_writes_of_the_same_connections_excuse_no_miss` and `test_connection_with_many_blocks_has_one_share` in `cli/incast_contention_test.py`.
