# A replica keeps access to a revoked and dropped object

## Found by

An independent model tester (review of the replica access fixes).

## Symptom

After `REVOKE` and a drop, an open transaction on a replica still used the table, view, column, sequence or function.

## Cause

The latest catalog had no trace of the `REVOKE`, so the object kept its grants of the snapshot.

## Fix

A commit that removes a grant, or changes an owner or row security, increments `revocation_count` in the role of the object's owner. A dropped object gives 40001 if
that count differs from the snapshot's, or the role is gone. The owner in the snapshot and superusers are exempt. A drop alone refuses nothing.

## Failed attempts

Refusing every dropped object [failed dumps and reports](bug-replica-read-fails-after-migration.md). One count for the database was considered and not built: a
prepared `REVOKE` would block every other one.

## Cost

A revocation on another object of the same owner also causes the 40001. A revoking commit writes the owner's catalog row, so it waits for a prepared transaction
that has changed that role or revoked on its objects, and the reverse. The role has a new field, which earlier releases ignore; as primaries they count nothing. Speed was not measured.

## Tests

`access/replica_keeps_access_to_dropped_relation_or_column`, `access/replica_keeps_access_to_dropped_sequence_or_function` and
`access/replica_reads_dropped_object_after_separate_revoke`.
