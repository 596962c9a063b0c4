"""After `BEGIN READ WRITE` fails on a replica, a psycopg2 connection fails every statement with 25P02.

PostgreSQL stays idle, so the driver's `rollback()` sends nothing. Promise: S31. --control starts with a read-only transaction.
"""
from audit_support import check_equal, exit_with_result, open_group, try_sql
from clients_support import IS_CONTROL

with open_group(27500, 2) as group:
    connection = group.connect(1 - group.get_primary_index())
    connection.set_session(autocommit=False, readonly=IS_CONTROL)
    check_equal("the first transaction", try_sql(connection, "SELECT 1"), [(1,)] if IS_CONTROL else "0A000")
    connection.rollback()
    connection.set_session(readonly=True)
    check_equal("the next transaction", try_sql(connection, "SELECT 1"), [(1,)])
exit_with_result()
