# A recursive term reused a volatile subquery

## Found by

An independent model tester (queries).

## Symptom

Five iterations had two distinct UUIDs: `queries/recursive_term_reuses_volatile_subquery`.

## Cause

The stored rows of an uncorrelated subquery in `FROM` did not depend on the iteration.

## Fix

If it has side effects, but [no `FROM` clause or row lock](bug-recursive-locking-subquery.md), the iteration slot is one of its outer slots.

## Failed attempts

None.

## Cost

It runs in each iteration.

## Tests

The reproduction.
