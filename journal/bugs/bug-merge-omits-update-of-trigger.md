# MERGE omitted an UPDATE OF trigger

## Found by

An independent model tester (routines).

## Symptom

With two `UPDATE` actions, a statement trigger on a column of the first did not fire, and an unbalanced change committed
(`routines/merge_omits_statement_trigger_of_earlier_action`).

## Cause

Each action selected triggers by its own columns, but only the statement triggers of one action fire.

## Fix

Every action selects them by the columns of all actions, including generated ones, as PostgreSQL does. That also applies to row triggers.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproduction.
