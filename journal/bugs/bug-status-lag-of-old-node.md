# `status` printed a lag of 0 for an ignored node of release 0.1.0

## Found by

An independent model tester (upgrade).

## Symptom

`upgrade/status_reports_ignored_old_node_as_current`.

## Cause

Reports of 0.1.0 lack `is_apply_lag_known`, whose default is true.

## Fix

`MarkUnconfirmedLags` marks the lag of such a node as unknown unless the primary lists it as active.

## Failed attempts

None.

## Cost

None. The old node's own HTTP endpoints cannot be changed.

## Tests

The reproduction, and `AdminClientTest`.
