# EXPLAIN runs the query of another role's materialized view

## Found by

An independent model tester (migrations).

## Symptom

A role without grants reads values of the view's source, and a superuser's `EXPLAIN ANALYZE` runs a tenant's function as the superuser
(`access/explain_refresh_reads_tables_of_view_owner`).

## Cause

`REFRESH` compiles to the view's query. `EXPLAIN` reached that compilation without the session's ownership check and change of role.

## Fix

`EXPLAIN` accepts only the statements of `IsCompilableStatement`, as `PREPARE`, `COPY` and routines already did.

## Failed attempts

None.

## Cost

`EXPLAIN REFRESH` gives 0A000. PostgreSQL shows no plan for it.

## Tests

The reproduction.
