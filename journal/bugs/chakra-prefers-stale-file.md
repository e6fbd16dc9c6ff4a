# A Chakra import preferred a stale file

Suspected by an independent test.

## Symptom

With `X.0.et` beside a newer `X.0.et.gz`, the import read the first and said nothing.

## Cause

Of two files of one rank, the first in alphabetical order counted.

## Fix

They must have the same contents, as after `gzip --keep`. Otherwise the import names both, and exits with status 2.

## Test

`test_two_files_of_one_rank_must_have_the_same_contents`. It also shows that macOS's `._*` files are ignored, as they already were.
