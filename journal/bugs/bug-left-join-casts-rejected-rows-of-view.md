# A correlated subquery casts the rejected rows of a view

## Found by

An independent model tester (plans), in the fix for [outer joins](bug-outer-join-makes-subquery-quadratic.md). No release had it.

## Symptom

A correlated subquery on `view LEFT JOIN table` failed with 22P02 for a row that the correlation rejects.

## Cause

The view was hashed without the correlated equality, so all its rows were computed.

## Fix

In the cases that that fix had begun to hash, a view that accepts a correlated condition gets it again, and hashes its own tables. A view that is the subquery's first input is still hashed as a whole: with the condition pushed, a view on a join can be quadratic.

## Cost

Those cases have the plans of release 0.4.0, except inside the view.

## Tests

`queries/left_join_casts_rejected_rows_of_view`.
