# Row types and a second role's objects ran as the table's owner

## Found by

An independent model tester (sqlcheck).

## Symptom

A role with only `INSERT` became a superuser: `sqlcheck/temporary_row_type_runs_as_table_owner`,
`sqlcheck/second_role_overload_runs_as_table_owner`.

## Cause

[The first check](bug-implicit-role-search-path.md) refused only objects that it knew to be the caller's. It found no object for the OID of
a row type, and accepted every third role.

## Fix

`CheckObjectIsTrusted` refuses unless it has a reason to accept: the object's owner has the privileges of the current role or of the
routine's owner, or the caller's path cannot have selected the object. That holds under a routine's `SET search_path`, and for a name that
no built-in object and no other role's permanent object of any kind has. A name that the owner's code uses and that nobody has defined can
still be defined by a third role (`access/third_role_supplies_index_callee`, open; PostgreSQL runs the index functions of an `INSERT` as its writer). Printing a routine's name no longer assumes that its lookup succeeds.
Later fixes added [temporary objects](bug-shadowed-temporary-table.md) and [the kind of the lookup](bug-relation-named-as-function.md).

## Failed attempts

Considered and not built: a fixed path breaks programs that select their schema in the session. Refusing all third roles breaks a trigger
that writes an auditor's table.

## Cost

A function without `SET search_path` must qualify a third role's object whose name is ambiguous. Resolving such a name searches every
schema. Speed: not measured.

## Tests

`tallydb_owner_privileges.sql`, and the two reproductions.
