# Log-only nodes of a restored fleet stayed non-voters

## Found by

An independent model tester (operator's tools).

## Symptom

Every step of the runbook exited with 0, but the loss of one zone stopped commits.

## Cause

A log-only node that joined before the third full one became a non-voter for good.

## Fix

Such a node is not admitted, and repeats its request.

## Cost

None.

## Tests

`fleet/restored_fleet_leaves_log_only_nodes_without_vote`, `LogOnlyNodeIsAdmittedOnlyAfterThreeFullNodes`.
