# An open transaction on a replica keeps revoked access

## Found by

An independent model tester (access).

## Symptom

A `REPEATABLE READ` transaction reads a table after `REVOKE` (`access/replica_transaction_ignores_revoke`). The same held for memberships, superusers,
owners and row security (`access/replica_transaction_keeps_old_access`).

## Cause

A replica took the whole catalog from the transaction's snapshot.

## Fix

`catalog/latest_access.cc` applies the latest roles, owners and grants to that catalog. System tables still show the snapshot, so a dump stays
consistent. A newer policy can name objects that the snapshot lacks, so a change of row security gives 40001.

## Failed attempts

None.

## Cost

A session with an old snapshot compares the two catalogs once for each DDL commit, and copies one if they differ in access. Not measured.

## Tests

The two reproductions.
