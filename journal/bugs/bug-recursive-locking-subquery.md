# A recursive term repeated a locking subquery

## Found by

An independent model tester (sqlcheck).

## Symptom

A `DELETE` removed 20 rows despite `LIMIT 3`: `sqlcheck/recursive_term_repeats_locking_subquery`. Release 0.2.0 passes.

## Cause

The fix for [volatile subqueries](bug-recursive-volatile-subquery.md) applied to every side effect, and each run skipped the deleted rows.

## Fix

`MustRunInEachIteration` excludes a subquery that contains a locking clause. It also excludes one with a `FROM` clause: a comparison showed
nine calls of a posting function where PostgreSQL and 0.2.0 make three.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

`lateral_side_effects.sql`, and the reproduction.
