# Hidden files of an emptied directory made `--overwrite` refuse

- **Found by** a review.
- **How it showed.** With only the visible files of a sweep on workers removed, its `run-0` "is not a sweep's output". A run with a list that was restored beside another run's `.spray-run` was refused for its `traffic-0.csv`.
  A directory with nothing but that file was accepted.
- **Cause.** Without tables no run was the sweep's. A manifest was the only list of files, even if it was another run's.
- **Fix.** A `run-N` whose manifest says that it is a sweep's, and none of whose files exists, is replaced. The files that scenario.toml implies are the run's if summary.json has their checksum, or is that of a release without manifests.
- **Rejected.** Always adding the implied files: a user who edits scenario.toml to name a list of their own would lose that list.
- **Tests.** `StaleManifestTest` in `cli/stale_manifest_test.py`.
