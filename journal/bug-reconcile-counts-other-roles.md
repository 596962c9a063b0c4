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
records. With `--coordinator-role`, other roles' outcomes are ignored. A rollback of an unknown gid counts only for a role that has a branch
of the payment.

Outcomes from before format version 2 store no owner, and count for every role.

## Failed attempts

None was built. Ignoring every other role's commit passes both reproductions, but `--after-restore` would then roll back half of each
payment of a coordinator with two roles.

## Cost

A coordinator with different roles in different groups needs `--coordinator-role`. A foreign role can still cause a report, but no decision.

## Tests

The two reproductions, and `test_commit_of_another_role_counts_only_if_it_is_a_coordinator_role`.
