# Both groups of a split issue the same ids

## Found by

An independent model tester (migration), and an independent model tester (leads).

## Symptom

The first new rows of both groups got the same id. The reverse subscription failed with 23505.

## Cause

The cutover gave both sides the same value.

## Fix

Both sides double the increment and take alternate values; see [the decision](../decisions/migration-record.md#sequences).

## Cost

Each split halves the values that remain for a side.

## Tests

`migration/known_split_issues_each_id_twice`, `migration/split_with_identity_key_breaks_return`, `test_two_splits_and_a_return_share_no_id` in `tests/logical_replication/test_migrate.py`.
