# A dump cannot attach the key of a partition

## Found by

An independent model tester (schema).

## Symptom

If only one of a partitioned index and its partition's index was a primary key, `ALTER INDEX ... ATTACH PARTITION` failed with 42P17. The restored table then lacked a foreign key, or was unusable.

## Cause

The attachment required both to be primary keys or neither. PostgreSQL does not, and `ADD PRIMARY KEY USING INDEX` did not preserve that.

## Fix

`ALTER INDEX` accepts both forms. If a secondary index implements the primary key in a partition, the partitioned key becomes secondary too, which needs format 4.
DDL that creates the missing indexes of a partition still builds a key of the same kind, so that the rows are stored by it.

## Cost

Lookups in such a table use a secondary index.

## Tests

`dumps/dump_cannot_attach_partition_key`.
