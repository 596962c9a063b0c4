# A repetition of a subquery that is a grouping set's key is NULL in subtotals

## Found by

A model's comparison of generated grouping queries with PostgreSQL.

## Symptom

`SELECT (SELECT 1) + 1 GROUP BY ROLLUP ((SELECT 1))` gives NULL in the total. PostgreSQL gives 2.

## Cause

`ReplaceGroupKeys` replaced each expression that equals a key. PostgreSQL evaluates a repeated subquery separately.

## Fix

A repetition is evaluated separately. If it reads an ungrouped column, for which PostgreSQL uses an arbitrary input row, it still reads the key.

## Failed attempts

None.

## Cost

A repetition that reads another key of a set fails with 0A000, as other such subqueries do. In a stored view it still reads its key.

## Tests

`sqlcheck2/repeated_subquery_matches_grouping_set_key` and `grouping_keys.sql`.
