# A function of an index or materialized view leaves work that runs as a superuser

## Found by

An independent model tester (migrations).

## Symptom

After a superuser's `ALTER TABLE`, `ALTER FUNCTION` or `REFRESH`, a tenant's deferred trigger or held cursor runs as that superuser
(`access/index_build_defers_trigger_to_administrator`, `access/refresh_exchanges_deferred_work_of_administrator`).

## Cause

`RestrictedOperation` covered an incomplete list of statements. It also compared only the counts of events and cursors, so a function could remove one
and add its own.

## Fix

During DDL, every `RunAsRole` is a restricted operation. It compares the identity of the cursors, and refuses `SET CONSTRAINTS` and `CLOSE`.

## Failed attempts

None. Restricting all of `ALTER TABLE` would refuse a column default that writes to a table with a deferred foreign key.

## Cost

`SET CONSTRAINTS` in such a function gives 42501, although PostgreSQL allows it. Speed was not measured.

## Tests

The two reproductions.
