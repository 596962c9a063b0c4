# A lookup of 129 composite keys scanned the table

## Found by

An independent model tester (clients).

## Symptom

`(a, b) IN (...)` took 7 ms with 128 keys and 3.8 s with 500, on 300,000 rows.

## Cause

An `OR` got one scan for each operand, with a filter for all earlier operands. That is quadratic, so above 128 operands the plan was a table scan.

## Fix

If every operand of a longer `OR` fixes the next index column, the access path takes those values as a list. The lists of several columns are parallel, and the scan sorts and deduplicates their keys as it does the elements of an array. The filter goes if the lists cover every conjunct.

A longer `OR` of ranges, or over several indexes, still scans the table; `plans.md` now says so.

## Failed attempts

None was built. A higher limit stays quadratic. An implied `a = ANY (...)` reads a whole tenant if all keys share their first column.

## Cost

On 300,000 rows, 500 keys take 11 ms instead of 3.9 s, and 5,000 take 64 ms (one run each). Shorter lists keep their plan. Each key equality of a plan has one more empty vector.

## Tests

`queries/lookup_of_129_composite_keys_scans_table`; `key_lists.sql` compares 78 statements with a table without indexes.
