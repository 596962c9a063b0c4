# flags: postgresql18
"""A subscription keeps writing as the first administrator after its owner has lost SUPERUSER, or has been dropped.

So the server that a former administrator has chosen can still change the tables, and pg_subscription then names `tallydb` as
the owner. PostgreSQL 18 stops applying after NOSUPERUSER, and refuses the DROP ROLE with 2BP01 (--postgresql confirms that).
The manual does not list this difference.

Promises: S155 (a subscription is a superuser's), S28 (a change of privileges applies to open sessions).
Cause: ApplySession (src/sql/session/apply/apply_session.cc) always runs as kBootstrapRoleId and never reads `owner_id`, and
FindDependentObject (src/sql/ddl/role_statements.cc) searches only the catalog, which has no subscriptions.
A refusal of either statement passes. --control drops the subscription first.
"""
import time

from access_controls_support import (IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, format_connection_string, open_session,
                                     run_postgresql_18, run_subject_server)
from support.waiting import wait_until

failures = []
with run_postgresql_18() as source, run_subject_server() as target:
    publisher, administrator = open_session(source), open_session(target)
    for session in (publisher, administrator):
        execute_checked(session, "CREATE TABLE accounts (id integer PRIMARY KEY)")
    execute_checked(publisher, "CREATE PUBLICATION accounts FOR TABLE accounts; INSERT INTO accounts VALUES (0)")
    execute_checked(administrator, f"CREATE USER contractor SUPERUSER PASSWORD '{PASSWORD}'")
    contractor = open_session(target, "contractor")
    execute_checked(contractor, f"CREATE SUBSCRIPTION accounts CONNECTION '{format_connection_string(source)}' PUBLICATION accounts")
    wait_until(lambda: execute_checked(administrator, "TABLE accounts"), "the copy has finished")
    if IS_CONTROL:
        execute_checked(contractor, "DROP SUBSCRIPTION accounts")
    contractor.close()
    for row_id, statement in enumerate(["ALTER ROLE contractor NOSUPERUSER", "DROP ROLE contractor"], start=1):
        if administrator.execute(statement).sqlstate:
            continue
        time.sleep(1)
        execute_checked(publisher, f"INSERT INTO accounts VALUES ({row_id})")
        time.sleep(2)
        if execute_checked(administrator, f"SELECT FROM accounts WHERE id = {row_id}"):
            failures.append(f"a row was applied after {statement}")
exit_with_failures(failures)
