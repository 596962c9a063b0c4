# A role's connection limit on a replica hid the primary

## Found by

An independent model tester (clients).

## Symptom

While a role's readers had reached its `CONNECTION LIMIT` on a replica, its writers got 53300 there, and libpq tried no other host.

## Cause

The fix for `max_connections` changed the code of only that one refusal.

## Fix

A replica answers every refusal of a session for a connection limit with 57P03.

## Cost

A client of a replica sees 57P03 where PostgreSQL's sees 53300. The message is the same.

## Tests

`protocol/role_limit_of_replica_hides_primary`.
