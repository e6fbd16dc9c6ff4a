# Invalid Chakra values were imported

- **Found by** an independent test.
- **How it showed.** Node type 99 became a computation, and `comm_dst` 1.9, `comm_size` 0.5 and `num_ops` NaN passed.
- **Cause.** Only ranges were checked, and an attribute that was no number counted as absent.
- **Fix.** They are refused, as is a send whose `comm_src` is another rank. The types end at 9, not at 7 as first assumed: the newest schema has storage and data nodes.
- **Test.** `ChakraTest.test_an_invalid_value_is_refused`.
