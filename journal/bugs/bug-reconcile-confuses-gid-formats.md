# `fleet reconcile` confused plain gids and XA ids

## Found by

An independent model tester (payments).

## Symptom

`--match xa --commit` committed `2027_01_16` because `2027_01_15` was committed (`payments/known_b1_plain_gid_is_taken_for_xa_id`). `--match
gid --after-restore` rolled back a branch of a committed XA payment (`payments/reconcile_by_gid_rolls_back_xa_branch`).

## Cause

Any number with two underscores after it counted as an XA id, and the rule `gid` never considered that a gid could be one.

## Fix

An XA id needs a 32-bit format and two parts in canonical Base64. `gid` does not roll back an XA id whose global id has a committed branch.
`xa` does not commit if one gid is in two groups beside another gid, which shows plain gids such as `2027_0115_0001`.

Branches with unrelated gids cannot be matched: a prepared `payment-1-merchants` leaves the same records whether or not `payment-1-wallets`
belongs to it. fleet.md now states that requirement among the coordinator's rules; before, only `--help` did.

## Failed attempts

An independent model tester (fleet fixes) broke the first fix twice. Plain gids such as `17_1042_00000002` could no longer be rolled back,
and the manual's remedy, the other rule, committed a lone debit (`payments/reconcile_by_gid_refuses_numeric_gids`). Their records equal
those of an XA payment, so `--no-xa-ids` now states the fact; the script uses it in place of the old remedy, as its author proposed. A gid
with an XA prefix and a malformed qualifier blocked that payment (`payments/foreign_prepare_blocks_xa_reconciliation`); it is now a payment
of its own.

## Cost

One range read in each group for an undecided XA-like gid under `gid`.

## Tests

The two reproductions, and `test_each_rule_leaves_the_payments_of_the_other_rule_prepared`.
`test_reconciliation_reports_and_commits_but_does_not_roll_back` used gids that pgJDBC cannot produce; it now encodes them, and has the same
assertions.
