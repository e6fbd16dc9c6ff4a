# GOAL traces of ATLAHS and Schedgen were refused

- **Found by** an independent test.
- **How it showed.** `cpu 5nic 0` was a syntax error, and a receive with `tag 4294967295` had no match.
- **Cause.** A token ended only at a separator, and only -1 was a wildcard.
- **Fix.** Inside an operation, numbers and words need no space between them. The unsigned wildcard is accepted for sources too.
- **Test.** `GoalTest.AnOperationNeedsNoSpaceAroundItsNumbers`, `GoalTest.AWildcardMayBeUnsigned`.
