# Three commands differed from PostgreSQL in session state

## Found by

An independent model tester (clients).

## Symptom

`clients/session_differences`: a prepared `DECLARE` rejected a new enum label, an error before Sync restored the temporary tables of `DISCARD ALL`, and
`COPY FROM` refused a temporary table in a read-only transaction.

## Cause

A utility statement kept the parameter types of its Parse. `DISCARD ALL` left its transaction open. `COPY` checked the access mode before it knew its table.

## Fix

Bind uses the current version of each type, `DISCARD ALL` commits, and `COPY` uses the check of `INSERT`.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `session_state.sql`.
