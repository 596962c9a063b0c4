# An event trigger prevented the cleanup of a migration

**Found by** an independent model tester (logical replication).

**Symptom.** The cleanup script failed with 25006 if PostgreSQL logged DDL in a migrated table.

**Cause.** The DDL that stores the record fired the trigger while the fence was closed.

**Fix.** The script stores the record and releases the sequences with `session_replication_role = replica`; its deletes still fire triggers. Replacing `is_refused` first would not cover a `ddl_command_start` trigger or the log's fenced sequence.

**Test.** `tests/bugs/migration/event_trigger_prevents_cleanup.py`.
