# flags: open
"""After ALTER ROLE ... NOREPLICATION, the role still drops and advances the group's slots through a replica.

It needs only an older snapshot there: that of its own open transaction or, in a new session, one that another role has
exported, such as a running `pg_dump --jobs`. The primary and PostgreSQL 18 refuse each call with 42501.

Promise: S28 (a change of privileges applies to open sessions at their next statement, also on a replica).
Cause: ApplyLatestAccess (src/sql/catalog/latest_access.cc) replaces a role of the snapshot only if `is_superuser` or its
memberships differ, so it keeps `can_replicate`. GetAuthorizedSlots (src/sql/system/publication_objects.cc) reads that catalog.
--control connects the role to the primary.
"""
from access_controls_support import IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, open_session, run_group

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
CALLS = ["pg_replication_slot_advance('warehouse', '{end_lsn}')", "pg_drop_replication_slot('warehouse')"]

failures = []
with run_group(node_count=2) as group:
    node = group.wait_for_primary() if IS_CONTROL else group.get_replicas()[0]
    address = {"host": "127.0.0.1", "port": node.sql_port, "target_session_attrs": "any"}
    administrator = open_session(group)
    execute_checked(administrator, f"""CREATE USER capture PASSWORD '{PASSWORD}';
        CREATE TABLE transfers (id serial PRIMARY KEY); CREATE PUBLICATION wallets FOR TABLE transfers""")
    for imports_snapshot in (False, True):
        for call in CALLS:
            administrator.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
            execute_checked(administrator, "ALTER ROLE capture REPLICATION; INSERT INTO transfers DEFAULT VALUES")
            [(end_lsn,)] = execute_checked(administrator, "SELECT pg_current_wal_lsn()")
            group.wait_for_replicas()
            session = holder = open_session(group, None if imports_snapshot else "capture", **address)
            [(snapshot_name,)] = execute_checked(holder, f"{BEGIN}; SELECT pg_export_snapshot()")
            execute_checked(administrator, "ALTER ROLE capture NOREPLICATION")
            group.wait_for_replicas()
            if imports_snapshot:
                session = open_session(group, "capture", **address)
                execute_checked(session, f"{BEGIN}; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
            result = session.execute("SELECT * FROM " + call.format(end_lsn=end_lsn))
            if result.sqlstate not in ("42501", "40001"):
                slots = execute_checked(administrator, "SELECT slot_name, confirmed_flush_lsn FROM pg_replication_slots")
                failures.append(f"{imports_snapshot=}: {call.split('(')[0]} returned {result}, expected 42501; the primary has {slots=}")
            session.close()
            holder.close()
exit_with_failures(failures)
