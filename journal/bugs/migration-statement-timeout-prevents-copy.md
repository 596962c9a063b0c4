# A default `statement_timeout` prevents a copy to PostgreSQL

**Found by** an independent model tester (logical replication).

**Symptom.** The subscription repeated the copy of a large table indefinitely.

**Cause.** PostgreSQL's workers keep the timeouts of the source's database.

**Fix.** The migration's role has no timeouts.

**Cost.** None.

**Test.** `tests/bugs/migration/statement_timeout_prevents_copy_to_postgresql.py`.
