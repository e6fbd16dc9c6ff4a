# An incast behind its connections' earlier writes was `broken`

- **Found by** random jobs with incasts and lists into one oversubscribed leaf, compared with a separate max-min model.
- **How it showed.** 67 of 600 jobs were `broken` although the model's ratio was at most 3. One was `held` at 2.97, where the model gives 3.06.
- **Cause.** The [second judgement](incast-verdict-leaf-capacity.md) served a block's writes at once, although they queue behind other blocks' writes that the leaf's links slow.
  It also had no margin for the error of its averages.
- **Fix.** A further pass serves all writes to the receiver in the order of their connections. It can give only `inconclusive`.
  For `held`, one averaging interval is subtracted from the fair-share time.
- **Result.** 1 of the 600 is `broken` with a model ratio of at most 3, and none is `held` above 3. Before [one share for a connection](incast-verdict-own-later-writes.md) and the margin, 4 were.
- **Cost.** 20 of 201 right `broken` and, with that fix, 9 of 256 right `held` are now `inconclusive`. Of the second judgement's 320 jobs, 5 change from `broken` to `inconclusive`.
- **Test.** `test_wait_behind_a_write_on_shared_links_is_inconclusive` in `cli/incast_contention_test.py`. `IncastContentionTest.AveragingErrorOfAShortBurstExcusesNoMiss` covers the margin: without it, a ratio of 3.01 reads as 2.99.
