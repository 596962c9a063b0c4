"""The setting `role` is refused as a default of a role, of the database, or of a connection.

Cause: only SET handled it. The expected values are those of PostgreSQL 15.
"""
import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import open_server

# Each case has the administrator's statement, the connection's options, the client's statement and the current role.
DEFAULT = "ALTER ROLE teller SET role = payments"
CASES = [
    (DEFAULT, "", "SELECT 1", "payments"),
    (DEFAULT, "", "SET ROLE NONE", "teller"),
    (DEFAULT, "", "SET ROLE refunds; RESET ROLE", "payments"),
    (DEFAULT, "", "SET ROLE refunds; RESET ALL", "refunds"),
    (DEFAULT, "", "SET ROLE refunds; DISCARD ALL", "payments"),
    (DEFAULT, "", "SET ROLE refunds; RESET SESSION AUTHORIZATION", "payments"),
    (DEFAULT, "", "SET SESSION AUTHORIZATION teller", "teller"),
    (DEFAULT, "-c role=refunds", "SET ROLE NONE; RESET ROLE", "refunds"),
    (DEFAULT, "-c role=none", "SELECT 1", "teller"),
    (f"{DEFAULT}; ALTER ROLE teller RESET role", "", "SELECT 1", "teller"),
    ("ALTER DATABASE {database} SET role = refunds", "", "SELECT 1", "refunds"),
    ("ALTER DATABASE {database} SET role = refunds; " + DEFAULT, "", "SELECT 1", "payments"),
    ("ALTER ROLE teller SET role = administrator", "", "SELECT 1", "teller"),
    ("ALTER ROLE teller SET role = missing", "", "SELECT 1", "teller"),
    ("SELECT 1", "-c role=administrator", "SELECT 1", 'permission denied to set role "administrator"'),
    ("SELECT 1", "-c role=missing", "SELECT 1", 'role "missing" does not exist')]


def get_current_role(options, statements):
    """Returns the error's message if the login fails."""
    try:
        client = psycopg2.connect(host=info.host, port=info.port, dbname=info.dbname, user="teller", password="teller",
                                  options=options, sslmode="disable")
    except psycopg2.OperationalError as error:
        return str(error).split("FATAL:")[-1].strip()
    client.autocommit = True
    for statement in statements.split(";"):
        execute_sql(client, statement)
    [(current_role, session_role)] = execute_sql(client, "SELECT current_user, session_user")
    check_equal("session_user", session_role, "teller")
    client.close()
    return current_role


with open_server(21000, node_count=1) as connect:
    administrator = connect()
    info = administrator.info
    execute_sql(administrator, """CREATE ROLE payments; CREATE ROLE refunds; CREATE ROLE administrator SUPERUSER;
        CREATE USER teller PASSWORD 'teller'; GRANT payments, refunds TO teller""")
    for change, options, statements, expected in CASES:
        result = try_sql(administrator, change.format(database=info.dbname) + "; SELECT 1")
        check_equal(f"{change=} {options=} {statements=}", (result, get_current_role(options, statements)), ([(1,)], expected))
        execute_sql(administrator, f"ALTER ROLE teller RESET ALL; ALTER DATABASE {info.dbname} RESET ALL")
exit_with_result()
