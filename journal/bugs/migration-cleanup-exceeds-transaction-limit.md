# The cleanup of a large split exceeds the transaction limit

**Found by** an independent model tester (logical replication).

**Symptom.** The script of `finish` failed with 54000 in every run.

**Cause.** It deletes every moved row in one transaction.

**Open.** Not attempted. Each batch would have to repeat the check of foreign keys under its locks, because a cascade can delete a row that stays, and a cycle of keys cannot be batched. The fence admits the operator's own batches.
No SQL statement shows `max_transaction_size_mb`, so `finish` cannot size the batches, and a fixed size would make cleanups that fit the limit non-atomic.

**Test.** `tests/bugs/migration/cleanup_exceeds_transaction_limit.py`.
