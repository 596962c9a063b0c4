# A replica keeps access to a revoked and dropped object

## Found by

Two independent model testers (reviews of the replica access fixes).

## Symptom

After `REVOKE` and a drop, an open transaction on a replica still uses the table, view, column, sequence or function, with the data of its snapshot. The same
holds for a change to `SECURITY INVOKER` before the drop.

## Cause

The latest catalog has no trace of the change, so the object keeps its grants of the snapshot.

## Fix

The drop [stores the last definition](../decisions/dropped-object-access.md), and the replica applies its access.

## Failed attempts

Refusing every dropped object [failed dumps and reports](bug-replica-read-fails-after-migration.md).

A count of revocations in the role of the object's owner was built and undone, because an independent model tester (access fixes) found two worse bugs in it:

- A prepared `REVOKE` kept the lock of that role's row. Every other change of access to the owner's tables waited for it at its commit, with the table's
  exclusive lock, and so did all reads and writes of that table.
- A revocation on any other object of the owner failed reads on a replica with 40001, even single READ COMMITTED statements.

## Cost

One row for each dropped object or column, for seven days.

## Tests

`access/replica_keeps_access_to_dropped_relation_or_column`, `access/replica_keeps_access_to_dropped_sequence_or_function`,
`access/replica_reads_dropped_object_after_separate_revoke` and `access/replica_keeps_owner_privileges_of_dropped_object`.

These fail with the undone count: `access/revoke_waits_for_unrelated_prepared_transaction`, `access/access_change_blocks_readers_behind_prepared_revoke` and
`access/replica_read_fails_after_unrelated_revoke`.
