# An argument that a SQL function does not use had its side effects

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

`replace_null(id, nextval('numbers'))` consumed a number for every row: `recorded/unused_argument_has_side_effects`. A `void` SQL function returned
NULL where PostgreSQL returns an empty value.

## Cause

PostgreSQL inlines a simple SQL function. Every call here evaluated all its arguments first.

## Fix

`planner/function_inlining` inlines under PostgreSQL's conditions, if the call has a volatile argument or returns `void`. The statement still needs
`EXECUTE`.

A literal such as `'today'` in a body is still read in each execution. PostgreSQL does the same unless the session has a cached plan
(`parameter_literals.sql`), and with one it writes an outdated date.

## Failed attempts

None.

## Cost

Such a body is parsed with each plan. `ALTER TABLE`, constraints, trigger conditions, code that runs as a table's owner, and functions in `FROM` that return a set
or a row are not inlined. Speed: not measured.

## Tests

The reproduction, and `function_inlining.sql`.
