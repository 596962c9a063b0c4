# Documented commutative updates took the exclusive lock

## Found by

An independent model tester (record).

## Symptom

`record/documented_commutative_update_locks_exclusively`: one prepare stopped an escrow row if the update named a partitioned table or a
view `WITH CHECK OPTION`, ran under row security, or had two terms.

## Cause

`MatchCommutingUpdate` read `row_locking` from the named table, `MatchSum` accepted one operator, and `CanCommute` rejected every row check.

## Fix

- Each `WriteTarget` matches the update against the rules of its own partition, at execution, because a partition can be newer than the plan.
- An offset is a list of terms. Each intermediate integer sum limits the valid values, so an overflow does not depend on the other holders.
- A policy or check option is treated as a constraint: a bound on an incremented column is reserved, and its other columns count as read.
  A statement with a security barrier finds its rows in a snapshot, so it neither locks nor waits for a hidden row.

A column of a domain type still takes the exclusive lock, because its constraints are not analyzed.

## Failed attempts

None.

## Cost

These statements no longer exclude each other on an escrow table. An increment through a partitioned table looks up its partition once more
for each row; not measured. No format change.

## Tests

The reproduction, and `record/checked_commutative_update_locks_exclusively`.
