# A repeated `migrate finish` trusts an earlier comparison

**Found by** an independent model tester (migration).

**Symptom.** The active side was restored between `finish` and its script. A second `finish` printed a script that deleted the only copy of a row.

**Cause.** `IsCleanupSafe` returned the stored `are_rows_verified`.

**Fix.** Both sides store the active side's log position after the check. A repetition compares again unless the active side's record has that position or, without a record, that side has the same database id and has reached the position.
Always comparing again failed `test_random_migrations`: after an interrupted `finish` under load, later updates counted as differences.

**Cost.** One more commit in `finish`. It still misses a physical restore to before `start` whose log has since passed the position.

**Test.** `migration/repeated_finish_trusts_earlier_verification`.
