# The path check of an index rebuild depended on the spelling of a call

## Found by

An independent model tester (index rebuilds and replica access).

## Symptom

`add_fee ($1)` and a quoted name passed the check and corrupted another schema's index: `schema/rebuild_path_check_misses_call`. A comment
or literal caused a false 55000.

## Cause

The check searched the body for the name and a parenthesis.

## Fix

It reads the body with PostgreSQL's scanner. In a body with `EXECUTE`, a literal counts if it has the call or equals the name.

## Failed attempts

Removing every literal hid calls in dynamic SQL, as an independent model tester (final fixes) showed with
`schema/rebuild_path_check_misses_dynamic_call`. Keeping comments and literals in a body with `EXECUTE`, a backslash or a dollar quote then hid
a call with a comment before its arguments, and the regular expressions misread nested comments and quoted identifiers. An independent model tester
(query results) showed that with `schema/rebuild_path_check_misses_call_before_comment`.

## Cost

Tenants with equal unqualified helpers got 55000, which 0.2.0 did not give (`schema/tenant_migration_is_refused`). `IsRoutineOfOtherTenant` now leaves the other tenant's index
unchanged, as PostgreSQL does, if both schemas have the table, the index's functions and the replaced function, and no callee leads to the replaced one's schema
(`schema/tenant_replacement_skips_only_unrelated_index`). This assumes that a tenant's writers do not search another tenant's schema first. A replacement in `public` is still refused.

## Tests

The `rebuild_path_check_*` reproductions.
