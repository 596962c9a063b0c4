# The cleanup of a split stalls PostgreSQL behind a reader

**Found by** an independent model tester (logical replication).

**Symptom.** All statements on the table waited until a report had ended.

**Cause.** `DROP TRIGGER` had no lock timeout.

**Fix.** It fails after 1 s. A repeated `finish` prints the rest of the script.

**Cost.** The script can need a repetition.

**Test.** `tests/bugs/migration/cleanup_stalls_postgresql_behind_reader.py`.
