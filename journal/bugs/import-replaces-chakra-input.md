# An import replaced a file of its Chakra trace

- **Found by** an independent test.
- **How it showed.** `--node-map PREFIX.json --overwrite` replaced the process groups.
- **Cause.** The check covered the arguments, not the files that the prefix stands for.
- **Fix.** The reader lists its files, and `store::FileGroup` refuses each as an output.
- **Test.** `ImportOutputTest.test_no_file_of_a_chakra_trace_is_replaced`.
