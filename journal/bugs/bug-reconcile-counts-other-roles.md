# `fleet reconcile` counted the outcomes of any role

## Found by

An independent model tester (payments).

## Symptom

A role without privileges committed an empty transaction under a gid that it had seen, and `--commit` then committed the coordinator's
undecided branch (`payments/reconcile_commits_for_unprivileged_role`). Its rollback of an unknown gid blocked the command
(`payments/known_b2_foreign_rollback_blocks_reconciliation`).

## Cause

`ClassifyPayment` ignored the owners that prepares and outcomes store.

## Fix

A commit proves a decision only if its owner is the prepared branch's role, the administrator, or a role of `--coordinator-role`. Any other
commit makes the payment ambiguous, and it stays prepared: a coordinator with one role in each group and a foreign role leave the same
records. With `--coordinator-role`, other roles' outcomes are ignored once a named role has decided. A rollback of an unknown gid counts only for a role that has a branch
of the payment.

Outcomes from before format version 2 store no owner, and count for every role.

## Failed attempts

An independent model tester (fleet fixes) broke the first fix twice. It ignored every commit of a role that the option omitted, so a
misspelled name rolled back half a payment (`payments/reconcile_accepts_unknown_coordinator_role`). It also hid the opposite decisions of a
coordinator with two roles (`payments/reconcile_hides_opposite_decision_of_second_role`); a foreign rollback is now ignored only while the
payment is open, or with the option.

## Cost

A coordinator with different roles in different groups needs `--coordinator-role`. A foreign role can still cause a report, but no decision.

## Tests

The two reproductions, and `test_commit_of_another_role_counts_only_if_it_is_a_coordinator_role`.
