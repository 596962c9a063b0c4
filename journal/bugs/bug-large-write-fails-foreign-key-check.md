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

A set of compact locks records the keyspaces in which it can have changed the key of an existing row, and its release raises only their bounds. An
insertion at a key that is known to be absent raises none, as in a small commit.

One form is open. A compact lock does not distinguish a deletion from a key update, and keyspaces share seven bounds, so a large write that deletes rows or
changes keys can still fail the check of another row. So can a large prepared transaction after a failover, because its restored locks have no keys.
A retry succeeds.

## Failed attempts

None.

## Cost

One more hash lookup for each compacted lock.

## Tests

`record/large_write_fails_foreign_key_check` and `record/large_write_key_changes`. `record/large_deletion_fails_foreign_key_check` shows the open form.
