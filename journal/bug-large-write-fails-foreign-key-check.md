# A large write made a foreign key check fail with 40001

## Found by

An independent model tester (record).

## Symptom

A transaction updated a parent row's balance and inserted 1,000 rows of 3 KB into another table. An older REPEATABLE READ transaction then failed with 40001
when it inserted a child of that row. PostgreSQL inserts the row, and the manual states this difference only above 16,384 row locks.

## Cause

`StageWrites` compacts the locks of every write above 2 MB. Their release erases the parent's entry from the row cache, and each inserted key raises the
bound of key writes for every keyspace of its shard. The check therefore cannot exclude a change of the parent's key.

## Fix

None: the bug is open.

## Tests

`record/large_write_fails_foreign_key_check`.
