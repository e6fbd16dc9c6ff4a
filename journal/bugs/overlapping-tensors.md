# Collectives with overlapping tensors gave wrong data

- **Found by** an independent test.
- **How it showed.** An all-gather into `[scratch] * n` corrupted the result of other ranks. `all_to_all(parts, parts)`, and a reduce-scatter into a slice of its input, were wrong in most calls.
- **Cause.** The ring forwards from its outputs, and receives are posted before sends. Only `all_to_all_single` had a check.
- **Fix.** Every job sorts the address ranges of all its tensors before its first message. Overlapping outputs get copies, and of an input and an output the smaller does. Outputs are written back at the job's end, so the parts of a coalesced call cannot disturb each other. An all-gather or a reduce-scatter in place now copies one rank's part.
- **Test.** `OverlapTest` in tests/system/torch/check_matching.py.
