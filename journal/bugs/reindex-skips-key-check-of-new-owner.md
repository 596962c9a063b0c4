# `REINDEX` after `OWNER TO` skipped the comparison of the keys

**Found by** an independent model tester (index roles).

**Symptom.** After a transaction with both statements, a lookup missed rows and a unique index accepted duplicates.

**Cause.** The comparison ran at the commit, when the rebuild had replaced the binding and the keys. A rewrite and `TRUNCATE` replace them too.

**Fix.** `CheckOwnerChangeBeforeRebuild` precedes each of them. It costs one more scan of the table, only after `OWNER TO` in the same transaction.

**Test.** `tests/bugs/access/reindex_skips_key_check_of_new_owner.py` and `tallydb_index_roles.sql`.
