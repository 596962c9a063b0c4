"""While a role has reached its CONNECTION LIMIT on a replica early in the host list, its writers cannot reach the idle primary.

Promise: a list of hosts with target_session_attrs=read-write finds the primary (S67), and the limit applies to each node (S26).
Cause: SessionContext::CheckConnectionLimit answers 53300 after the authentication, and libpq tries its next host only for 57P03. Only
max_connections and the socket limit use ServerContext::GetFullServerCode. --control leaves one session free.
"""
import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from clients_support import IS_CONTROL

CONNECTION_LIMIT = 5


def connect_as_application(*ports, **options):
    return psycopg2.connect(host=",".join("127.0.0.1" for _ in ports), port=",".join(map(str, ports)), user="payments",
                            password="secret", dbname="tallydb", **options)


with open_group(24700, 3) as group:
    primary_index = group.get_primary_index()
    primary_port, replica_port = group.base_port + primary_index, group.base_port + (primary_index + 1) % 3
    execute_sql(group.connect(), f"CREATE USER payments PASSWORD 'secret' CONNECTION LIMIT {CONNECTION_LIMIT}")
    readers = [wait_until(lambda: connect_as_application(replica_port)) for _ in range(CONNECTION_LIMIT - IS_CONTROL)]
    try:
        result = connect_as_application(replica_port, primary_port, target_session_attrs="read-write").info.port
    except psycopg2.OperationalError as error:
        result = str(error)
    check_equal("the port of the connection", result, primary_port)
exit_with_result()
