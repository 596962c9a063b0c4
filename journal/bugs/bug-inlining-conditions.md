# Inlining repeated, added or omitted a side effect

## Found by

An independent model tester (querycheck).

## Symptom

A wallet was debited twice: `querycheck/inlined_function_repeats_volatile_argument`. A `STRICT` function charged a fee for NULL:
`querycheck/inlined_strict_function_runs_for_null`. A fee was omitted: `querycheck/function_with_repeated_stable_argument_is_inlined`.
Release 0.2.0 passes all three.

## Cause

[Inlining](bug-unused-argument-side-effects.md) accepted calls that PostgreSQL does not inline. It counted name resolutions, although `BETWEEN` and `IN`
copy a resolved operand. It took every call without arguments as strict, and a routine as cheap.

## Fix

Occurrences are counted in a tree that is analyzed with volatile placeholders. Only constants and parameters are strict leaves. An argument that calls a
routine is never repeated. An `IN` list of parameters is one array, as in PostgreSQL, so it evaluates all of them.

## Failed attempts

None.

## Cost

One more analysis of the body for each plan; not measured. Unused aggregate, set-returning and row arguments have [their own fix](bug-unused-call-in-argument.md).

## Tests

The three reproductions, and `function_inlining.sql`.
