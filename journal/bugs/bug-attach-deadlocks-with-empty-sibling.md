# `ATTACH PARTITION` deadlocks with the user of an empty partition

## Found by

An independent model tester (review of cascade, partition and coercion fixes).

## Symptom

If the callee of an index function has a namesake, a transaction that truncates an empty sibling and then writes the default partition gets 40P01.

## Cause

`CheckPathReproducesSiblingEntries` waits for that sibling, to [prevent a corrupt index](bug-attach-skips-locked-sibling.md).

## Fix

If all partitions are empty, `WaitForEmptyPartitions` waits for them before the statement locks the default partition. It keeps no lock.

## Failed attempts

None.

## Cost

A transaction that locks a sibling after that wait can still get 40P01.

## Tests

`regressions/attach_deadlocks_with_empty_sibling`.
`schema/attach_deadlocks_with_later_sibling_lock` is open.
