# A statement retained every replaced version of the catalog

## Found by

Independent model testers (routines, runtime).

## Symptom

`routines/long_call_retains_every_catalog_version`: a worker procedure grew by 0.6 MB for each temporary table of another session.
`runtime/wide_table_creation_takes_quadratic_memory`: 1,600 columns took 414 MB.

## Cause

`TransactionCatalog` released replaced catalogs and objects only when no statement was open. `CREATE TABLE` replaces the table once for each column.

## Fix

Before each statement of a routine, it releases the replaced `Catalog` containers but keeps their objects, unless DDL, `COPY` or a deferred check is
the caller. A `COMMIT` in a procedure releases both. A new table releases its earlier definitions before each column and constraint.

## Failed attempts

None.

## Cost

One pass over the objects of each released version. A query, or a procedure that never commits, still keeps each replaced object.

## Tests

Both reproductions, and the tests of a wide table and of catalog versions in `tests/clients/test_greedy_statements.py`.
