# A repetition of a subquery that is a grouping set's key is NULL in subtotals

## Found by

A model's comparison of generated grouping queries with PostgreSQL.

## Symptom

`SELECT (SELECT 1) + 1 GROUP BY ROLLUP ((SELECT 1))` gives NULL in the total. PostgreSQL gives 2.

## Cause

`ReplaceGroupKeys` replaces each expression that equals a key. PostgreSQL evaluates a repeated subquery separately.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`sqlcheck2/repeated_subquery_matches_grouping_set_key` (open).
