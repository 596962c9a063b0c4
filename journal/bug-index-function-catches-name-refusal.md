# An index function catches the refusal of another role's name

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

A role without privileges on a table corrupts its index (`schema/rebuild_by_other_role_corrupts_index`), or cannot replace its own function
(`schema/index_rebuild_refuses_valid_function_ddl`). An `INSERT` could store a wrong entry in the same way. No release had this bug.

## Cause

Code that runs as a table's owner gets 42501 for an unqualified name of the caller's object. An `EXCEPTION` clause turned that error into a key.

## Fix

That code cannot catch the error. In an automatic rebuild the caller does not choose the path, so its objects have the rules of a third role. After a drop or
rename, a duplicate key or data error defers the rebuild, as a missing function does.

## Failed attempts

None was built. The second reproduction stays open for one case: a role that adds an overload of a called name to the path gets 42501. Trusting the overload
would let that role run its code as the table's owner.

## Cost

Not measured.

## Tests

The first reproduction and `tallydb_index_search_path.sql`.
