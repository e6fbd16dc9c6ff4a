# An import through a link left the old graph

- **Found by** an independent test.
- **How it showed.** The link's target was replaced, and ran the earlier trace.
- **Cause.** The graph's path came from the link.
- **Fix.** It comes from the target. A scenario's files are relative to the path that the user gives, so across directories only an absolute path serves both the link and its target.
- **Cost.** Such a scenario needs an edit after its directory is moved.
- **Test.** `ImportOutputTest.test_a_link_and_its_target_both_run_the_new_graph`.
