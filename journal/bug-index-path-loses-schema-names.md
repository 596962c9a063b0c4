# DDL on a schema redirects the call of an index without a rebuild

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

A stale index, although every session has the same `search_path` (`schema/schema_change_redirects_index_callee`).

## Cause

The index recorded only the schemas that existed at its build, followed a renamed schema, and then stored the new name.

## Fix

It records the names in the setting, including `"$user"`, and a rebuild keeps them. The writers may or may not follow a renamed schema, so a later
replacement fails with 55000 if a call could select another function without it. The table's own schema is still followed.

The reproduction stays open, as in PostgreSQL: DDL on a schema rebuilds nothing.

## Failed attempts

Rebuilding after such DDL, or refusing it, was undone ([bug-rebuild-in-intermediate-state.md](bug-rebuild-in-intermediate-state.md)).

## Cost

That refusal. Speed was not measured.

## Tests

The reproduction and `tallydb_index_search_path.sql`.
