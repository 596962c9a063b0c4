# `ATTACH PARTITION` skips the check of a locked sibling

## Found by

An independent model tester (review of write path and index fixes).

## Symptom

With another `search_path`, beside a transaction that truncates and loads the sibling, the statement builds an index that omits rows. Before [the fix of its deadlock](bug-attach-locks-sibling.md), it failed with 55000.

## Cause

`CheckPathReproducesSiblingEntries` reads the keyspace that `TRUNCATE` has replaced, and does not wait for the lock if it has no rows.

## Fix

If no sibling has rows to compare, the statement waits for each one that it has read without a lock, and checks it again.

## Failed attempts

None.

## Cost

That wait can end with 40P01.

## Tests

`schema/attach_skips_check_of_locked_sibling`.
