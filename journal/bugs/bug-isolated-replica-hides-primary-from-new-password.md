# An isolated replica hid the primary from a new password

## Found by

An independent model tester (clients).

## Symptom

A new role got 28P01 from the replica, after which libpq tried no other host.

## Cause

The replica refused a login from a catalog of any age.

## Fix

Before a replica reports 28P01, 28000 or 42501 for a login, it fetches a read index, applies it, and checks that its catalog has not changed. Otherwise it answers 57P03 with the original message. The audit record, the warning and `failed_logins_total` keep the original code.

## Rejected options

A threshold of the lag misses the first seconds of an isolation, and a role that was created a moment ago.

## Cost

A refused login on a replica costs a round trip to the primary. Without a primary, a wrong password gets 57P03.

## Tests

`protocol/isolated_replica_hides_primary_from_new_password`.
