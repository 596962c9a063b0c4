# A check's function prevents the return

## Found by

An independent model tester (migration).

## Symptom

The first write on the group stopped the reverse subscription.

## Cause

PostgreSQL applies changes with an empty `search_path`.

## Fix

`start` and `cutover` evaluate the checks, index expressions and generated columns that call a user's function for one row with that path. An empty table, or a branch that the row does not reach, is missed; the subscription then stops, and the active side keeps every row.

## Cost

One query for each such expression.

## Tests

`migration/check_function_prevents_return`, `migration/remedies_permit_migration`.
