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

A large deletion failed the check for two more reasons:

- A compact lock does not distinguish a deletion from a key update. Staging reads the final writes anyway, so it now keeps only the keyspaces in which one of them stores a row under `kUpdate`.
- The deletions beyond about 7,000 are not listed, so the row could have been deleted and inserted again. But a transaction with compact locks holds them until its publication,
  so only a later entry can insert one of its keys. A row that was not written after that entry is therefore the same row. This also spares READ COMMITTED statements a 40001.

One form is open, and a retry succeeds. A compact lock does not distinguish an insertion from a key update either, and keyspaces share seven bounds. So a large write that changes keys,
or deletes and inserts rows of one table, can still fail the check of another row. So can a large prepared transaction after a failover, because its restored locks have no keys,
and a large deletion if the checked row is written again after it. An exact answer needs another bit in the stored compact lock, and the keys of all deleted rows.

## Failed attempts

None.

## Cost

Up to two more hash lookups for each compacted lock, and one for each staged row of a large write.

## Tests

`storage/large_write_fails_foreign_key_check`, `storage/large_deletion_fails_foreign_key_check` and `storage/large_write_key_changes`. `storage/large_replacement_fails_foreign_key_check` shows the open form.
