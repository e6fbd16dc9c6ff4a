# A Chakra receive took a send of another group

- **Found by** an independent test.
- **How it showed.** Two dependent computations ran in parallel: 10 ms for 20.
- **Cause.** Messages were matched by source and tag, and PyTorch's captures have no tags.
- **Fix.** The group's name is part of the key.
- **Test.** `ChakraTest.test_a_message_matches_only_in_its_group`.
