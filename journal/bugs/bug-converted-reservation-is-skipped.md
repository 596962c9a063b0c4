# A locking scan skipped a row whose reservation DDL had converted

## Found by

An independent model tester (review), by [reading](fast-path-reading.md).

## Symptom

In a database with any publication: an escrow update of a row, then `DECLARE c CURSOR FOR SELECT ... FOR UPDATE`, `GRANT` and `FETCH ALL`. The result lacked that row.
So did a `SELECT ... FOR UPDATE` whose function ran DDL, and such an `UPDATE` or `DELETE` failed with 27000. No release has the bug.

## Cause

`ConvertReservationsToWrites` gives the row a new write number. An open execution regards a write after its start as a later update of the row.

## Fix

The DDL fails with 55006 while a cursor or an outer statement uses a table in which the transaction has a reservation.

A command that can change no table's published form, such as `GRANT`, `COMMENT` or `DROP VIEW`, converts nothing and so is not refused
(`transactions/ddl_after_escrow_update_fails_under_cursor`). DDL of tables, types and publications still is (`transactions/table_ddl_after_escrow_update_fails_under_cursor`, open).

## Failed attempts

None. A converted write that keeps the number of its reservation would need no refusal. That changes the write set, and was not tried.

## Cost

PostgreSQL runs these statements. The refusal also applies to a cursor without a locking clause, and to a reservation that earlier DDL has already converted.

## Tests

`test_ddl_converts_no_reservation_under_an_open_execution`; three of its five cases fail without the fix. PL/pgSQL loops and cursors and a cascading delete were tested by hand.
No generator has DDL inside a statement after an escrow update.
