# force-new-group stopped logical replication without a word

## Found by

An independent model tester (leads of earlier reviews).

## Symptom

Every subscription was disabled and every slot lost, and neither the command nor the runbook said so.

## Cause

Both are bound to the group id, which the command replaces.

## Fix

The behaviour stays, because one node's files are the same whether or not the lost nodes had later commits, which a source or consumer can have seen. The command now reports it, and the runbook has the step.

## Cost

None.

## Tests

`backup/force_new_group_silently_stops_logical_replication`.
