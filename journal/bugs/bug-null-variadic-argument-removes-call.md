# A NULL variadic argument removes a set-returning call

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

`jsonb_extract_path_text(jsonb_array_elements('[1, 2]'), NULL)` returns one row. PostgreSQL and release 0.2.0 return two. An aggregate with a volatile input is skipped too.

## Cause

`IsOperatorOrFunctionCall` (src/sql/planner/constant_folding.cc) accepts variadic functions. PostgreSQL passes their arguments as an array, which is not NULL.

## Fix

`json_extract_path` and its variants, the only strict variadic built-in functions, remove a call only if the document is NULL.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/null_variadic_argument_removes_call`.
