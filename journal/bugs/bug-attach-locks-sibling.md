# `ATTACH PARTITION` deadlocks with the user of another partition

## Found by

An independent model tester (review of the check of stored index entries).

## Symptom

If the callee of an index function has a namesake in another schema, `ATTACH PARTITION` waits for `TRUNCATE` or `REINDEX` of a sibling, and can cause 40P01. Release 0.2.0 does not wait.

## Cause

`CheckPathReproducesSiblingEntries` locks the sibling while the statement has the exclusive lock of the default partition.

## Fix

The check locks the sibling only if that needs no wait, and otherwise reads its committed rows and entries without a lock. It waits only to confirm a difference, or [if every sibling appears empty](bug-attach-skips-locked-sibling.md).

## Failed attempts

None.

## Cost

A statement that finds a difference can still get 40P01 instead of 55000.

## Tests

`schema/attach_deadlocks_with_locked_sibling`.
