# A dump or report on a replica fails after a migration

## Found by

An independent model tester (review of the replica access fixes). No release had this bug.

## Symptom

`pg_dump` failed with 40001 when the primary dropped a partition, or changed a table's owner beside other DDL (`access/replica_dump_fails_after_migration`).
So did one READ COMMITTED query when a view or function was dropped and recreated (`access/replica_read_committed_fails_beside_replaced_view`).

## Cause

[The earlier fix](bug-replica-combines-old-definition-with-new-access.md) treated every drop and every new owner as a change of the reader's access.

## Fix

The check compares the access that the statement really uses: the snapshot's object, in the snapshot's schema, with the latest grants and
memberships. A dropped object, column or schema has the grants of the snapshot. The owner's identity is compared only for views and routines.

This also rejects two reads that no committed catalog permitted: a dropped column through a later membership, and a moved table through later
`USAGE` on its old schema.

## Failed attempts

None.

## Cost

After `REVOKE` and a drop, an open transaction again has the access of its snapshot to that object
(`access/replica_keeps_access_to_dropped_relation_or_column`, open). Speed not measured.

## Tests

The two reproductions, and new cases in `access/replica_applies_new_grant_to_old_definition` and `access/replica_transaction_keeps_old_access`, where an
ordinary role must again read a dropped table. The three cases of `REVOKE` with a drop moved to the open reproduction.
