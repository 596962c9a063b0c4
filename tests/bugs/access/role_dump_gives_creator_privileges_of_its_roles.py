# flags: open
"""After a restore of pg_dumpall's output, a role with CREATEROLE inherits the privileges of every role that it has created.

The restore prints no error. pg_dumpall 15 and 18 both write `GRANT payments_2 TO secrets_manager WITH ADMIN OPTION`.
The manager could grant itself that role, but that would leave an audit record; here it reads the table without any step.

Promises: O153 (the creator gets the option without the privileges), S66 (pg_dumpall works).
Cause: pg_auth_members lists the membership that GrantInitialMemberships (src/sql/ddl/role_statements.cc) creates with
`is_inherited = false`, but a server of version 15 has no `inherit_option`, and GRANT has no INHERIT option.
--control lets the superuser create the role.
"""
from access_controls_support import IS_CONTROL, PASSWORD, copy_roles, execute_checked, exit_with_failures, open_session, run_group

TABLE = "CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111111111111111'); GRANT SELECT ON cards TO payments_2"

with run_group() as source, run_group() as target:
    execute_checked(open_session(source), f"CREATE USER secrets_manager CREATEROLE PASSWORD '{PASSWORD}'")
    execute_checked(open_session(source, None if IS_CONTROL else "secrets_manager"), "CREATE USER payments_2")
    assert not copy_roles(source, target)
    results = []
    for group in (source, target):
        execute_checked(open_session(group), TABLE)
        results.append(open_session(group, "secrets_manager").execute("TABLE cards"))
    assert results[0].sqlstate == "42501"
exit_with_failures([f"secrets_manager reads cards after the restore: {results[1]}, expected 42501"] * (results[1].sqlstate != "42501"))
