# A replica combines old definitions with new access

## Found by

An independent model tester (review of the access and lock fixes).

## Symptom

An open transaction read a masked view, a dropped column or a replaced `SECURITY DEFINER` function with a later grant or owner
(`access/replica_applies_new_grant_to_old_definition`, a regression). It also kept access after a `REVOKE` with a drop, or a change to
the invoker's privileges (`access/replica_keeps_access_after_definition_change`).

## Cause

[The earlier fix](bug-replica-ignores-revoke.md) applies the latest grants and owners to the snapshot's definitions. No commit need have had that combination.

## Fix

A statement fails with 40001 if the access to an object that it uses differs between the two catalogs, and any table, view or routine differs too.
Access is compared for the current role, the session's role, and the owners of the views and `SECURITY DEFINER` routines. The last grants of a
dropped object are unknown, so it keeps those of the snapshot. `REVOKE` followed by a drop is not fixed
(`access/replica_keeps_access_to_dropped_relation_or_column`, open).

A dropped sequence or `SECURITY INVOKER` function keeps its old grants (`access/replica_keeps_access_to_dropped_sequence_or_function`, open).

## Failed attempts

Refusing every dropped object [failed dumps and reports](bug-replica-read-fails-after-migration.md), and was reverted.
Requiring a privilege in both catalogs was rejected, because a plain `GRANT` must apply at the next statement.

## Cost

After unrelated DDL, a change of a role's privileges gives 40001
in place of the rows or 42501. Each use of an object with changed access compares all definitions. Speed not measured.

## Tests

The two reproductions, and `access/replica_applies_new_membership_to_old_definition`.
