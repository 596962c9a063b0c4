"""While a replica early in the host list has max_connections sessions, libpq cannot reach the idle primary.

Promise: S67 (a list of hosts with target_session_attrs=read-write finds the primary).

Cause: only WireServer::AdmitClient answers 57P03 on a replica. The limit of sessions answers 53300 after the authentication, and
Connection::ConfirmLoginRefusal (src/pgwire/connection.cc) keeps that code, after which libpq tries no other host. A fix is to answer
57P03 there too on a replica.

--control leaves one session free.
"""
import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from clients_support import IS_CONTROL

MAXIMUM_SESSION_COUNT = 20


def connect_as_application(*ports, **options):
    return psycopg2.connect(host=",".join("127.0.0.1" for _ in ports), port=",".join(map(str, ports)), user="payments",
                            password="secret", dbname="tallydb", **options)


with open_group(24700, 3, ["memory_budget_mb=256", f"max_connections={MAXIMUM_SESSION_COUNT}"]) as group:
    primary_index = group.get_primary_index()
    primary_port, replica_port = group.base_port + primary_index, group.base_port + (primary_index + 1) % 3
    execute_sql(group.connect(), "CREATE USER payments PASSWORD 'secret'")
    readers = [wait_until(lambda: connect_as_application(replica_port)) for _ in range(MAXIMUM_SESSION_COUNT - IS_CONTROL)]
    try:
        result = connect_as_application(replica_port, primary_port, target_session_attrs="read-write").info.port
    except psycopg2.OperationalError as error:
        result = str(error)
    check_equal("the port of the connection", result, primary_port)
exit_with_result()
