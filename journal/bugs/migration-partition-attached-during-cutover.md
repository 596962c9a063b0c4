# The fence runs the key function of a new partition as a superuser

**Found by** a model developer, by reading.

**Symptom.** While a cutover waited for its writer, a table's owner attached a partition whose key called the owner's function. PostgreSQL ran it as the operator.

**Cause.** The check of the partition keys and the DDL of the row trigger, which loads each key, were separate transactions.

**Fix.** Each transaction that creates or disables a row trigger first locks the table and its partitions, and repeats the check. `LOCK TABLE` loads no key, and the DDL takes the same locks.

**Cost.** One more statement for each table of `--table`, on PostgreSQL.

**Test.** `migration/partition_attached_during_cutover_runs_as_superuser`.
