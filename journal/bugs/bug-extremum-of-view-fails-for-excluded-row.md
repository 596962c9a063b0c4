# `max` of a view's column fails for a row that the view excludes

## Found by

An independent model tester (schema).

## Symptom

`max` of a cast column failed with 22P02, although the whole view could be read.

## Cause

The planner added `IS NOT NULL` to skip the NULL entries of an index, and the pushdown moved the cast to the scan.

## Fix

It adds that condition only if no definition of the column, at any depth, can fail.

## Cost

`max` of a view's computed column reads the NULL entries of an expression index.

## Tests

`queries/extremum_of_view_fails_for_excluded_row`.
