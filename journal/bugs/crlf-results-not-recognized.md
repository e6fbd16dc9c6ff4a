# Results without a manifest were not recognized after a conversion to CRLF

- **Found by** an independent test of the output files: `outputs-crlf-results-not-recognized`.
- **How it showed.** `--resume` and `--overwrite` refused a directory of 0.2.0, or a copy without hidden files, whose scenario.toml had CRLF line ends. Nothing was lost.
- **Cause.** The run's files are inferred from that file, whose heading was compared byte for byte.
- **Fix.** Carriage returns and a byte-order mark are dropped first.
- **Test.** `RunUserFilesTest.test_converted_files_without_a_manifest_are_the_runs`.
