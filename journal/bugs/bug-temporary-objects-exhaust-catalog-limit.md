# Temporary tables of any role could block the DDL of all roles

## Found by

An independent model tester (limits), before the release.

## Symptom

`runtime/temporary_tables_exhaust_catalog_limit`: a superuser's `CREATE FUNCTION` of 6 KB failed with 53200.

## Cause

Temporary and permanent objects shared one limit. By reading, it also refused the restore of a larger catalog, and small transactions on temporary
objects could exceed it without bound.

## Fix

Permanent objects keep that limit, from which superusers are exempt. Temporary objects have their own limit of half that size, without exemptions.

## Failed attempts

With the full limit for temporary objects, `followup/large_catalog_exceeds_memory_bound_at_restart` took 227 MB under a bound of 224 MB.

## Cost

Superusers, and transactions below 4 KiB, can exceed the limit of permanent objects. In a catalog above the smaller limit, each DDL commit encodes all
temporary objects; not measured. The catalog test in `test_greedy_statements.py` now expects the refusal after 8 MB of temporary objects, not 16 MB.

## Tests

That reproduction, and `test_catalog_limit_separates_temporary_objects_and_exempts_superusers` in `tests/clients/test_limit_exemptions.py`.
