# flags: open
"""The output of pg_dumpall 15 does not restore a membership that a role with the ADMIN OPTION has granted.

pg_dumpall sorts the grants by member, so `GRANT payments TO payments_2 GRANTED BY secrets_manager` precedes the grant of
the manager's ADMIN OPTION, and fails with 42501. The roles are those of the example in docs/security.md.

Promise: S66 (pg_dump and pg_dumpall 15 and 18 work in both directions).
Cause: the server reports version 15, whose pg_dumpall does not order grants by their grantors, but ResolveNamedGrantor
(src/sql/ddl/role_memberships.cc) applies the rule of PostgreSQL 16 to a superuser's GRANTED BY.
--control names the manager so that it sorts first.
"""
from access_controls_support import IS_CONTROL, PASSWORD, copy_roles, execute_checked, exit_with_failures, open_session, run_group

MANAGER = "account_manager" if IS_CONTROL else "secrets_manager"
QUERY = "SELECT pg_has_role('payments_2', 'payments', 'USAGE')"

with run_group() as source, run_group() as target:
    execute_checked(open_session(source), f"""CREATE ROLE payments; CREATE USER {MANAGER} CREATEROLE PASSWORD '{PASSWORD}';
        GRANT payments TO {MANAGER} WITH ADMIN OPTION""")
    execute_checked(open_session(source, MANAGER), "CREATE USER payments_2 PASSWORD 'other secret' IN ROLE payments")
    errors = copy_roles(source, target)
    expected, actual = (execute_checked(open_session(group), QUERY) for group in (source, target))
exit_with_failures([f"{QUERY}: {actual} after the restore, expected {expected}; psql printed {errors!r}"] * (actual != expected))
