# The remedy of a refused cutover keeps wrong index keys

- **Found by:** an independent model tester (latest commits).
- **Symptom:** With two table owners, both sides got an index during the migration, whose function catches a missing privilege. PostgreSQL 15's applier stored NULL keys. `cutover` refused the function, and succeeded after the printed remedy. A lookup then missed rows, and the unique index accepted a duplicate.
- **Cause:** The remedies of `CheckCatchingFunctions` rebuild no index, and its message names no `REINDEX`.
- **Fix:** At first the printed remedy included `REINDEX`, which nothing verified. Now the cutover [rebuilds the index itself](../decisions/migration-stored-values.md).
- **Test:** `migration/cutover_remedy_keeps_wrong_index_keys`.
