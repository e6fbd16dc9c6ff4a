# A run replaced a list file that it had read

- **Found by** an independent test.
- **How it showed.** A scenario named `DIR/traffic-0.csv` in its second block. `--overwrite` replaced the file, and the same command then simulated other writes.
- **Cause.** The inputs were compared only with the new results' names. `spray serve` compared none.
- **Fix.** Both commands compare their inputs, by device and inode, with every file that they would write or remove. A file that keeps its contents may be an input, and `DIR/scenario.toml` is replaced together with its lists.
- **Test.** `RunInputTest`.
