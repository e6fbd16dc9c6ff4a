# A stale manifest hid the runs of a restored sweep

- **Found by** an independent test of the operator's tools: `operator-stale-sweep-manifest`.
- **How it showed.** After `rm -r DIR/*` and a restore of a larger sweep, `--overwrite` refused its further runs as the user's, or left them beside the new sweep's.
- **Cause.** The names came from `.spray-sweep` or from sweep.csv, never both.
- **Fix.** They come from both. A run that `spray run` started under such a name is still not the sweep's.
- **Test.** `test_a_restored_sweep_with_more_runs` in `cli/stale_manifest_test.py`.
