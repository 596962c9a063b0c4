# The cleanup's materialized view fired a group's event triggers

**Found by** an independent model tester (roles).

**Symptom.** An event trigger that refuses `DROP MATERIALIZED VIEW` made the cleanup script fail.

**Cause.** The script deletes in the refresh of its own materialized view, and a group's event triggers ignore `session_replication_role`.

**Fix.** Within its transaction, the script disables the event triggers while it creates and drops the view, and restores their firing modes.
They stay enabled for the refresh, because an owner's `DELETE` trigger could otherwise run DDL that evades them. So one that refuses `REFRESH MATERIALIZED VIEW` must still be disabled by hand.

**Cost.** Four `ALTER EVENT TRIGGER` statements for each enabled event trigger and refresh.

**Test.** `tests/bugs/migration/cleanup_fires_event_triggers_of_group.py`.
