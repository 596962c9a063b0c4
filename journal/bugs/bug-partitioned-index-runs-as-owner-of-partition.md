# The owner of a partitioned table ran code as the owner of a partition

## Found by

An independent model tester (subscriptions).

## Symptom

A role created a function index on its partitioned table. A superuser owned a partition, so the function ran as that superuser.

## Cause

`CREATE INDEX` reached a partition without its ownership, as in PostgreSQL, but here each write runs the functions as the owner of the partition.

## Fix

An index that names a routine or a user-defined type other than an enum needs the ownership of each partition. So does any expression or predicate on a table with an array or a composite of such a type, because a built-in function can check a domain that the index does not name.

## Cost

PostgreSQL accepts these statements.

## Tests

`partitioned_index_runs_as_owner_of_partition.py`, `partitioned_index_needs_ownership_for_user_code.py`.
