# A lateral call ran once for each row of a later item

## Found by

An independent model tester (queries).

## Symptom

Five payments got ten one-sided entries: `queries/lateral_function_runs_for_each_posting`. A claim of one payout for each merchant took all:
`queries/lateral_locking_subquery_claims_whole_queue`.

## Cause

The join order followed only the cost.

## Fix

`LateralOrder` keeps a lateral item with side effects at its written position. An `IN` subquery or a lookup of a unique key precedes it,
because it cannot repeat rows. The target of an `UPDATE` or `DELETE` follows it only if a condition joins the two.

## Failed attempts

Considered and not built: putting the target last in every case would call the function for rows that the statement does not write.

## Cost

Such a join can have a slower order. A later item that is not joined by a unique key no longer reduces the number of calls. Speed: not
measured.

## Tests

`lateral_side_effects.sql`, and the two reproductions.
