# The copy of the schema fires a copied event trigger

**Found by** an independent model tester (migration).

**Symptom.** `start` to PostgreSQL failed if an event trigger forbade `DROP TABLE`.

**Cause.** `FormatDdlGuard` dropped its temporary tables in psql's session, after the dump had created the trigger.

**Fix.** It uses `DISCARD TEMP`, which fires no event trigger, and the statements after the dump run in the `replica` role.

**Test.** `migration/schema_copy_fires_drop_event_trigger`.
