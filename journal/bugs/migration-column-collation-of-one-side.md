# A collation of only one side makes a split lose updates

**Found by** an independent model tester (logical replication).

**Symptom.** A return exited with 0 without an acknowledged update.

**Cause.** The sides changed the case of a filter's column differently, because it had `COLLATE "C"` on only one.

**Fix.** `start` and `cutover` refuse that for a filter that changes case or matches a pattern, unless it has its own `COLLATE`.

**Cost.** `LIKE` as PostgreSQL prints it also counts as a pattern.

**Test.** `tests/bugs/migration/column_collation_of_one_side_loses_updates.py`.
