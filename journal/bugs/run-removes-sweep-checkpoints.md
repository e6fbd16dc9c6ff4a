# A run took the `.cluster` of a sweep without sweep.csv

- **Found by** an independent test of the operator's tools.
- **How it showed.** After the table was renamed, `spray run --overwrite` removed the interrupted sweep's images.
- **Cause.** Only sweep.csv showed that the [marker](cluster-unrecognized-after-kill.md) was a sweep's.
- **Fix.** `.spray-sweep` shows it too.
- **Test.** `test_a_run_does_not_take_the_marked_cluster_directory_of_a_sweep`.
- **Cost.** After `rm -r DIR/*` of a sweep with workers, `spray run` refuses `.cluster`, as it did before the marker.
