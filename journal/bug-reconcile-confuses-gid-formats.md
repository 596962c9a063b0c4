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

None was built. Only reporting every XA-like id under `gid` would refuse the plain gids that have that form.

## Cost

One range read in each group for an undecided XA-like gid under `gid`.

## Tests

The two reproductions, and `test_each_rule_leaves_the_payments_of_the_other_rule_prepared`.
`test_reconciliation_reports_and_commits_but_does_not_roll_back` used gids that pgJDBC cannot produce; it now encodes them, and has the same
assertions.
