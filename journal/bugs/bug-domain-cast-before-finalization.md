# An index with a cast to a domain was accepted before the finalization

## Found by

An independent model tester (operator's tools).

## Symptom

After the return to 0.3.0, its `verify` ended with SIGSEGV, and table rewrites failed.

## Cause

The rule that a domain's constraints do not count for immutability had no format check.

## Fix

An index or generated column that depends on that rule is stored with the conversion rules of format 4, which fails with 55000 before the finalization.

## Cost

None.

## Tests

`upgrade/domain_cast_in_index_blocks_return_to_previous_release`.
