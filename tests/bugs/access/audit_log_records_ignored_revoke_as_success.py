"""The audit log records a GRANT or REVOKE that the server has ignored as successful and committed.

Trigger: a role that has a privilege on a table, but does not own it, runs the statement.

Cause: WarnAboutUnchangedPrivileges (src/sql/ddl/privilege_statements.cc) sends the warning only to the
client, so SessionContext::AuditDefinition records sqlstate 00000.

--control runs the statements as the owner.
"""
import json
import time

from access_support import IS_CONTROL, MonitoredServer, execute_checked, exit_with_failures

EFFECTS_BY_STATEMENT = {
    "REVOKE SELECT ON cards FROM analyst": "NOT has_table_privilege('analyst', 'cards', 'SELECT')",
    "GRANT DELETE ON cards TO analyst": "has_table_privilege('analyst', 'cards', 'DELETE')"}


def wait_for_record(node, statement):
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        for line in node.read_log().split("\n")[:-1]:
            if line.startswith("AUDIT: ") and statement in line:
                return json.loads(line.removeprefix("AUDIT: "))
        time.sleep(0.01)
    raise TimeoutError(f"no audit record for statement={statement!r}")


failures = []
with MonitoredServer() as server:
    teller, administrator = server.connect_as_new_role("teller"), server.connect()
    execute_checked(administrator, """CREATE ROLE analyst; CREATE TABLE cards (number text);
        GRANT SELECT ON cards TO teller, analyst""")
    for statement, effect in EFFECTS_BY_STATEMENT.items():
        (administrator if IS_CONTROL else teller).execute(statement)
        has_effect = execute_checked(administrator, f"SELECT {effect}") == [("t",)]
        sqlstate = wait_for_record(server, statement)["sqlstate"]
        if (sqlstate == "00000") != has_effect:
            failures.append(f"{statement}: audited sqlstate={sqlstate}, has_effect={has_effect}")
exit_with_failures(failures)
