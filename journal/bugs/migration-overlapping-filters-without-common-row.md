# Overlapping filters without a common row are accepted

**Found by** an independent model tester (logical replication).

**Symptom.** Two groups accepted an account with the same key.

**Cause.** `start` detects an overlap only by a stored row.

**Open.** A fix must compare the predicates, or check each write against the other filters.

**Test.** `tests/bugs/migration/overlapping_splits_without_common_row.py`.
