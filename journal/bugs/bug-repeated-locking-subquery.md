# A locking subquery ran again for each outer row

## Found by

An independent model tester (queries).

## Symptom

`DELETE ... IN (SELECT ... WHERE EXISTS (...) LIMIT 2 FOR UPDATE)` deleted 10 rows: `queries/locking_subquery_with_exists_ignores_limit`,
`queries/joined_locking_subquery_with_exists_ignores_limit`.

## Cause

The hash lookup took the inner columns of the `EXISTS`, which the lock's recheck reads, for outer values. Its own build changed them, so it
was built again.

## Fix

`ListLookupOuterSlots` excludes those columns.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

`lateral_side_effects.sql`, and the two reproductions.
