# flags: open
"""With audit_superusers, a superuser creates and drops replication slots without any audit record.

The same session's SQL, such as pg_drop_replication_slot, has a `superuser` record. DROP_REPLICATION_SLOT
changes the group, and makes a consumer lose changes.

Promise: O163 (each statement of a superuser's session is recorded before it runs). The manual exempts logical
replication only from the records of table reads.
Cause: ReplicationSession::TryRunCommand (src/sql/session/replication_session.cc) never calls SessionAudit.
--control uses the equivalent SQL functions on the same connection.
"""
from access_controls_support import IS_CONTROL, execute_checked, exit_with_failures, open_session, read_audit_records, run_group

COMMANDS = ["CREATE_REPLICATION_SLOT warehouse LOGICAL pgoutput", "DROP_REPLICATION_SLOT warehouse"]
FUNCTION_CALLS = ["SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')", "SELECT pg_drop_replication_slot('warehouse')"]

failures = []
with run_group(audit_superusers=True) as group:
    session = open_session(group, replication="database")
    for statement in FUNCTION_CALLS if IS_CONTROL else COMMANDS:
        record_count = len(read_audit_records(group))
        execute_checked(session, statement)
        if not read_audit_records(group)[record_count:]:
            failures.append(f"no audit record for: {statement}")
exit_with_failures(failures)
