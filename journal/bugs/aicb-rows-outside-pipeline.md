# AICB rows were on the wrong side of the pipeline

- **Found by** an independent test.
- **How it showed.** The gradient reduce-scatter started after the first microbatch and was hidden: 30.0 ms for 37.2. Rows without a backward pass ran on every stage at once: 83 ms for 200.
- **Cause.** The file marks no microbatch. A row counted as outside if it lacked one of its passes, but without compute profiles AICB's first row has a forward all-gather, and its layers may have no backward phase.
- **Fix.** AICB's names for the rows that it writes once decide. With other names the phases do, and a row like one inside stays inside. The period of the names was considered, but one microbatch has none. Unequal microbatches get a warning, which exposed a wrong guess on the generator's own output: `embedding_norm` is in every microbatch.
- **Test.** `ConverterTest.ThePipelineHasExactlyTheRowsOfTheMicrobatches`.
