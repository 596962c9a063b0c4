# `migrate finish` misses a physical restore of PostgreSQL

**Found by** an independent model tester (logical replication).

**Symptom.** After a restore to before the cutover, both sides accepted writes.

**Cause.** A physical restore keeps the system identifier, so the side is not recognized as a copy, and both records are active.

**Open.** No fix was attempted.

**Test.** `tests/bugs/migration/finish_misses_physical_restore_of_postgresql.py`.
