# A subscription evaluated constraints in UTC

## Found by

An independent model tester (migration).

## Symptom

A `CHECK` that held in every session disabled the subscription.

## Cause

Its session had the built-in defaults.

## Fix

It has the settings of the database and of its owner, except the timeouts, the isolation level and the read-only mode. Received text is still read in UTC: with another zone, the key of a `timestamp` source column would select another `timestamptz` row than before the upgrade.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`subscription_ignores_database_settings.py`.
