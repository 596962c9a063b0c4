# `SET (a, b) = (SELECT ...)` mixes two results of its subquery

## Found by

An independent model tester (executor).

## Symptom

9,482 of 10,000 rows got arrays in different orders, so an id had the amount of another payment.

## Cause

Each column ran its own copy of the subquery. One copy lacked the memory for its hash table and kept the order of the index.

## Fix

The columns share one query, which runs again only for other outer values or when a column is read a second time. A row comparison does the same.

## Cost

None: the subquery runs once instead of once for each column.

## Tests

`writes/row_assignment_mixes_results_of_its_subquery`.
