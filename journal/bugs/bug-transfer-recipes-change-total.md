# The transfer recipes created and lost money

## Found by

An independent model tester (payments).

## Symptom

`transfer` of sql-routines.md lost the debit if the credit account did not exist, and created a cent from an amount of 0.005
(`payments/routine_recipe_creates_and_loses_money`). The tutorial's function accepted NaN, after which both accounts could pay any amount
(`payments/tutorial_transfer_accepts_nan`). `workloads/ledger_function.sql` and its variants had the rounding and the NaN defect too.

## Cause

The recipes were only ever run with good input. The credit had no `STRICT`, each balance rounded the amount separately, and NaN is greater
than every number.

## Fix

The routine rejects an amount that is not a positive number of cents, and both updates are `STRICT`. The credit comes first, so that a
transfer to the same account returns the real balance. The tables of the tutorial and the README exclude NaN. The workload's
`ledger_transfers.amount` has no scale, so that its `CHECK` sees the unrounded amount; that covers every variant.

## Failed attempts

None. Rounding the amount once would also keep the total, but would book another amount than the caller has sent.

## Cost

Two more comparisons for each transfer of the `ledger_*` workloads; not measured separately. Users must correct their copies.

## Tests

The two reproductions, and `tests/clients/test_recipes.py`, which calls each of the three functions with 84 combinations of accounts and
amounts.
