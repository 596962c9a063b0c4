# flags: open
"""While a role has reached its CONNECTION LIMIT on the primary, its readers cannot reach an idle replica later in the host list.

Promise: a list of hosts with target_session_attrs=standby finds a replica (S67), and the limit applies to each node (S26).
Cause: GetFullServerCode keeps 53300 on a primary, and libpq tries its next host only for 57P03. --control leaves one session free.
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
    wait_until(lambda: connect_as_application(replica_port)).close()
    writers = [wait_until(lambda: connect_as_application(primary_port)) for _ in range(CONNECTION_LIMIT - IS_CONTROL)]
    try:
        result = connect_as_application(primary_port, replica_port, target_session_attrs="standby").info.port
    except psycopg2.OperationalError as error:
        result = str(error)
    check_equal("the port of the connection", result, replica_port)
exit_with_result()
