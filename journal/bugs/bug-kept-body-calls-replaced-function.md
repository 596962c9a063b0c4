# The old body of a function called the new body of another

## Found by

An independent model tester (review of the schema fixes).

## Symptom

A statement beside the replacement of two SQL functions stored values that neither version computes, or failed with 42883
(`schema/planned_function_body_calls_replaced_function`). No release had this bug.

## Cause

The [fix for open cursors](bug-cursor-switches-function-body.md) kept the planned body, but resolved its calls in the newest catalog.

## Fix

A call has the catalog of its plan. After DDL, it runs in that catalog if its body is one SQL expression without tables that calls only such
functions. Any other function runs with the newest catalog, as in 0.2.0.

## Failed attempts

None.

## Cost

An open statement still switches to the new body of a function that reads a table or calls PL/pgSQL. Speed was not measured.

## Tests

The reproduction, and `drivers/open_cursor_switches_to_replaced_function`.
