# `--overwrite` and `--resume` destroyed the user's files

- **Found by** independent tests of the operator's commands and of the results: `operator/user-files-removed`, `results/overwrite-removes-user-file`, `results/sweep-overwrite-replaces-user-file`,
  `operator/sweep-overwrite-removes-its-list`, `follow-up/overwrite-replaces-special-file`.
- **Cause.** The first line of scenario.toml was the only mark of a run's directory, and `spray check --print-scenario` printed it too. Results were then removed by name, and `.cluster` as a tree.
  A sweep tested only that sweep.csv existed, and took every `run-N` for its own. `import` and `trace` renamed a file over whatever had the name.
- **Fix.** A manifest (`.spray-run`, `.spray-sweep`) lists the files before they are written. A file is the run's if it is listed and has the signature of its kind. Only known names are removed from `.cluster`.
  A sweep checks every run's directory, and its own inputs, before its first removal. Temporary files end in `.spray-partial`, since `.partial` could be the user's.
  `import` and `trace` resolve a link, and refuse what is not a regular file.
- **Rejected.** A manifest alone: `rm DIR/*` leaves it, so it would claim the files that the user puts there next, and a killed run lists a report that it never wrote. Exact signatures or checksums of whole files:
  they would refuse `--overwrite` after a spreadsheet has saved writes.csv. `.cluster` in the manifest: the files of a run with workers would then differ from those of one process.
- **Wrong guess.** For directories without a manifest, throughput.csv was at first the only accepted evidence of a run. Users may remove a finished run's rows, so summary.json counts too.
- **Limits.** A copy of a list file has no signature, so an edited one still counts as the run's. A file that the user creates under an output name while the run is in progress is replaced.
- **Cost.** One more file, with two `fsync` calls, for each run and sweep.
- **Tests.** `cli/user_files_test.py`; `cli/compatibility_test.py` for directories of 0.1.0 and 0.2.0.
