# An empty transaction of a new role could not be prepared

## Found by

An independent model tester (payments).

## Symptom

42501: `payments/empty_prepare_rejects_new_role`.

## Cause

`CheckRoleExists` read a catalog from before the creation of the role, because no statement of the transaction had refreshed it.

## Fix

It refreshes the catalog before it reports a missing role.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproduction.
