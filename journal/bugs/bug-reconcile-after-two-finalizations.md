# Reconciliation rolled back half of a payment after two finalizations

## Found by

An independent model tester (reconciliation).

## Symptom

0.1.0 deleted the outcome of a commit, 0.2.0 finalized that group, and `--after-restore` rolled back the other branch.

## Cause

A group without an uptime row counted as one that had never deleted an outcome, and the finalization by 0.2.0 leaves no mark of release 0.1.0.

## Fix

The conversion from format 2 stores the uptime row, so such a group needs a sync point like any other from 0.2.0. `restore` keeps format 2 for such data, so that it is converted too.

A group that 0.3.0 or 0.4.0 has already converted did not get the row. It has the same two-phase rows as a group of 0.2.0 that never had the payment, and no field shows which release founded it.
So a group now stores that it was founded with format 5. Any other needs a sync point, or `--never-ran-first-release`.

## Cost

A group restored from such data needs `upgrade finalize`. Without that option, an upgraded fleet reports an undecided payment that precedes its sync points as `too old`.

## Tests

`fleet/reconcile_misses_outcome_after_two_finalizations`, `fleet/reconcile_misses_outcome_after_three_finalizations`.
