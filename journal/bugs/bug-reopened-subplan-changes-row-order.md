# A deduplicating `DELETE` removes every copy of a row

## Found by

Independent model testers (schema, executor and leads).

## Symptom

A `DELETE` that keeps the first row of each key, by `row_number()` or `array_agg`, deleted every row of 110 of 1,000 keys if the sort keys had ties.
A sum over a correlated `WITH` query counted one payment twice and omitted another.

## Cause

The subquery ran once for each outer row. Its adaptive lookup changed from the order of an index to that of the table in the middle of the statement.
So two runs for one key ranked the ties differently, and a reader of the `WITH` query that resumed by position skipped other rows.

## Fix

`StabilizeRowOrders` gives such a subplan one order. See [the row order of reopened subplans](../decisions/stable-row-order.md).

## Cost

Such a subquery on an index with further columns sorts its matches and its groups.

## Tests

`queries/deduplication_by_array_agg_deletes_every_copy`, `queries/deduplication_by_row_number_deletes_every_copy`, `queries/resumed_with_query_repeats_and_omits_rows`, and `test_reopened_subplan_has_one_result_for_each_key`.
