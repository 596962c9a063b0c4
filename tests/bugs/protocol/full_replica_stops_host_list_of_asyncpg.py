# flags: open long
"""While the first replica of its host list has max_connections sessions, asyncpg cannot reach the idle primary.

Promise: S67 (a list of hosts finds the primary).
Cause: the replica answers 57P03, and asyncpg tries the next host only after a socket error. --control leaves one session free.
"""
import asyncio

import asyncpg
import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from clients_support import IS_CONTROL

MAXIMUM_SESSION_COUNT = 20
LOGIN = {"host": "127.0.0.1", "user": "payments", "password": "secret", "database": "tallydb"}


async def try_connect(ports):
    try:
        connection = await asyncpg.connect(**{**LOGIN, "host": [LOGIN["host"]] * len(ports)}, port=ports, timeout=10)
    except asyncpg.PostgresError as error:
        return error.sqlstate
    await connection.close()
    return "connected"


with open_group(24700, 3, ["memory_budget_mb=256", f"max_connections={MAXIMUM_SESSION_COUNT}"]) as group:
    primary_index = group.get_primary_index()
    primary_port, replica_port = group.base_port + primary_index, group.base_port + (primary_index + 1) % 3
    execute_sql(group.connect(), "CREATE USER payments PASSWORD 'secret'")
    readers = [wait_until(lambda: psycopg2.connect(**LOGIN, port=replica_port)) for _ in range(MAXIMUM_SESSION_COUNT - IS_CONTROL)]
    assert all(readers), "the replica refuses a session below max_connections"
    check_equal("the attempt with the replica as the first host", asyncio.run(try_connect([replica_port, primary_port])), "connected")
exit_with_result()
