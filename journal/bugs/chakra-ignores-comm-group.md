# Chakra's comm_group was ignored

- **Found by** an independent test.
- **How it showed.** STAGE's earlier traces were refused, or ran their collectives on all ranks.
- **Cause.** Only `pg_name` was read.
- **Fix.** `comm_group` names the group of a node without it.
- **Test.** `ChakraTest.test_comm_group_names_a_group`.
