# Closing an inherited endpoint closed other files

Found by an independent review, before its release.

## Symptom

By the code: a child of `fork` that opened files and then closed its inherited UDP endpoint closed those files.

## Cause

The child closes its copies of the sockets at the fork, and the endpoint's destructor closed the same numbers again.

## Fix

The child replaces each socket with a placeholder, so that its number stays in use.

## Tests

`ForkExclusionTest.ChildLosesTheSocketButKeepsItsNumberInUse`.
