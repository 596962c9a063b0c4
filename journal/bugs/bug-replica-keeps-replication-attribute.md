# A role drops slots through a replica after `NOREPLICATION`

## Found by

An independent model tester (access).

## Symptom

With an older snapshot, its own or an imported one, the role still advanced and dropped the group's slots.

## Cause

The replica replaced a role of the snapshot only if one of two listed attributes differed.

## Fix

It compares whole roles.

## Cost

An open transaction on a replica copies its catalog after any change of a role.

## Tests

`access/replica_transaction_keeps_replication_attribute`.
