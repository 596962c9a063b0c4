# A correlated `LIMIT` on an expression index is quadratic

## Found by

A developer, from the design of the stable row order.

## Symptom

With one large merchant, 20,000 lookups exceeded 10 s. So did those with an `IN` list on an index column.

## Cause

A hash table could get only the order of plain columns and one key range, so a `LIMIT` kept the index.

## Fix

The order also has the built-in expressions of the index, and omits an expression that an equality fixes. The ranges of a list are in index order already. Only the table's owner may run a routine of the index, so in that case the build reads the index itself. A partitioned table, and a build that searches a key range, still keep the index for a `LIMIT`: the former needs merge keys, and the latter would lose its conditions. There was no time for those.

## Cost

The build evaluates the index expressions.

## Tests

`queries/correlated_limit_on_expression_index_is_quadratic`, `correlated_limit_on_routine_index_is_quadratic`, `correlated_limit_on_routine_index_keeps_order`, the open `correlated_limit_on_partitioned_routine_index_is_quadratic`, and more indexes in `test_reopened_subplan_has_one_result_for_each_key`.
