# `migrate finish` misses a physical restore of PostgreSQL

**Found by** an independent model tester (logical replication).

**Symptom.** After a restore to before the cutover, both sides accepted writes.

**Cause.** A physical restore keeps the system identifier, so the side is not recognized as a copy, and both records are active.

**Fix.** Each record counts the cutovers. The target increases the count with its activation, and the source copies it afterwards. A side with a lower count is a copy,
unless it is the fenced source of the last cutover. `cutover` and `compare` refuse it, a failed cutover does not lift its fence, and `finish` fences it.

**Rejected.** Increasing the count at the commit point: a backup of a `synchronized` target would look like an interrupted cutover. The timeline: a base backup without archive recovery keeps it.

**What remains.** [The writes before `finish`](migration-restored-side-accepts-writes.md). After a completed `finish` the other side has no record. That equals a target that was
restored to before `start`, where the source has the current rows, so `finish` now says that it cannot tell.

**Cost.** One more write of the source's record, after the pause.

**Test.** `tests/bugs/migration/finish_misses_physical_restore_of_postgresql.py` and `physical_restore_precedes_cutovers.py`.
Still open, and expected to fail: `migration/restored_postgresql_accepts_writes_before_finish`.
