# `trace --overwrite` replaced the scenario's list file

- **Found by** an independent test of the simulator, as a lead.
- **How it showed.** With `--output writes.csv --overwrite`, the list that the scenario reads became a trace.
- **Cause.** The output was compared with the scenario file alone. `sweep` had the same mistake, and had been fixed by itself.
- **Fix.** Both take their inputs from `ScenarioOptions::list_input_paths`. `import` has one input, which it already protects.
- **Test.** `TraceTest.test_bad_input_is_refused`.
