# After a resume on other workers, no results were copied

Found by an independent test. A later takeover then started at time 0.

A copy of a step is useless without all earlier ones, and those existed only on the earlier workers; the CSV rows cannot be turned back into results. The coordinator now keeps each segment in
`.cluster/state` too, flushes its buffer before it saves its progress, and after a resume sends the segments that no worker holds.

**Cost.** Until the run ends, the compressed results take space in the output directory, up to a quarter of what is free. They are not synced.
At first they stayed when the disk filled up, so a run failed on 1.7 times the size of its results. They are now removed once they exceed that quarter, and before the summary.

**Test.** `test_new_workers_get_the_results_of_the_finished_steps`.
