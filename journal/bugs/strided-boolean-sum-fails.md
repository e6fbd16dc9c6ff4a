# A Boolean sum into a tensor with gaps failed the group

Found by an independent test.

## Symptom

`all_reduce` of a column of Booleans raised that the output "has elements at one address". 0.4.0 and Gloo give the sum.

## Cause

A Boolean sum holds the count in its bytes, as Gloo's does. The check for overlapping outputs compares bytes after a strided copy, which turns each count into 1.

## Fix

Boolean results are copied as bytes.

## Test

`test_boolean_sum_into_a_tensor_with_gaps` in tests/system/torch/check_matching.py.
