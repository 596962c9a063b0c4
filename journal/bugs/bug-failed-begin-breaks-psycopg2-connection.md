# A failed BEGIN broke a psycopg2 connection

## Found by

An independent model tester (clients).

## Symptom

After a `BEGIN` failed with 57P03 during a seed, every statement failed with 25P02. `BEGIN READ WRITE` on a replica had the same effect.

## Cause

The session entered a failed block. psycopg2 sends no `ROLLBACK` after a failed `BEGIN`, because PostgreSQL stays idle.

## Fix

A `BEGIN` that cannot start a transaction ends the connection with its error, so a script cannot commit statements one by one. A refused mode leaves the session idle, as in PostgreSQL.

## Cost

One reconnection.

## Tests

`protocol/failed_begin_breaks_psycopg2_connection`, `protocol/refused_begin_leaves_failed_block`.
