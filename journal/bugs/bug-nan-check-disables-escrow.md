# The recommended NaN check turned escrow off

## Found by

An independent model tester (payments).

## Symptom

Under `CHECK (balance >= 0 AND balance <> 'NaN')`, one prepared credit blocked the next (`payments/nan_check_disables_escrow`).

## Cause

`CollectBounds` accepted only `<`, `<=`, `>` and `>=` as constraints on an incremented column.

## Fix

It also accepts `column <> 'NaN'` in a `CHECK`. A value or delta that is not finite already takes the exclusive lock, which evaluates the
constraint.

## Failed attempts

None. Recommending an upper bound instead would not have helped the tables that follow the old advice.

## Cost

Escrow tables with that constraint now share the row's lock, as their option requests.

## Tests

The reproduction, and `test_recommended_check_rejects_nan_under_escrow`.
