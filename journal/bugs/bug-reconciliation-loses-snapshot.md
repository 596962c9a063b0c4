# A long `fleet reconcile` lost the snapshot of a small group

## Found by

An independent model tester (payments).

## Symptom

`payments/long_reconciliation_loses_snapshot`.

## Cause

A node releases a snapshot after five idle minutes, and the merge reads a group's next page only when it needs it.

## Fix

The command reads one key of each snapshot every minute.

## Failed attempts

None.

## Cost

One thread for each group.

## Tests

The reproduction. `SnapshotKeepaliveTest` covers the keepalive, but not its use by the command.
