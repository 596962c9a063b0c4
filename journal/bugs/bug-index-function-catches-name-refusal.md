# An index function catches the refusal of another role's name

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

A role without privileges on a table corrupts its index (`schema/rebuild_by_other_role_corrupts_index`), or cannot replace its own function
(`schema/index_rebuild_refuses_valid_function_ddl`). An `INSERT` could store a wrong entry in the same way. No release had this bug.

## Cause

Code that runs as a table's owner gets 42501 for an unqualified name of the caller's object. An `EXCEPTION` clause turned that error into a key.

## Fix

That code cannot catch the error. An automatic rebuild must call the replaced function, so there the caller's objects have the rules of a third role: a name that
also belongs to another role's object or to a built-in one still gives 42501.

## Failed attempts

Deferring a rebuild that failed after a drop or rename was undone ([bug-rebuild-in-intermediate-state.md](bug-rebuild-in-intermediate-state.md)).

## Cost

Not measured.

## Tests

The first reproduction and `tallydb_index_search_path.sql`.
