# flags: open
"""Through `tallydb proxy`, asyncpg cannot connect to any node while the first node of its host list is down.

Without the proxy, it tries the next host.

Promise: S70 (drivers find the primary as they do without the proxy).

Cause: the proxy accepts each client, and Forwarder::ForwardReplies (src/proxy/forwarder.cc) turns a refused connection into
the error 57P03. libpq, pgJDBC and pgx then try the next host, but asyncpg does so only after a socket error. A fix is to
close a node's listener while connections to the node fail.

--control connects to the nodes directly.
"""
import asyncio
import time

import asyncpg

from audit_support import check_equal, exit_with_result, open_group
from clients_support import IS_CONTROL, start_group_proxy

ATTEMPT_COUNT = 10


async def try_query(ports, password):
    try:
        connection = await asyncpg.connect(host=["127.0.0.1"] * len(ports), port=ports, user="tallydb", password=password,
                                           database="tallydb", timeout=10)
    except (asyncpg.PostgresError, OSError) as error:
        return getattr(error, "sqlstate", repr(error))
    await connection.close()
    return "connected"


with open_group(27500) as group:
    proxy_ports = start_group_proxy(group)
    ports = [group.base_port + index for index in range(group.node_count)] if IS_CONTROL else proxy_ports
    replica_index = (group.get_primary_index() + 1) % group.node_count
    group.stop_node(replica_index)
    outcomes = []
    for _ in range(ATTEMPT_COUNT):
        outcomes.append(asyncio.run(try_query(ports[replica_index:] + ports[:replica_index], group.password)))
        time.sleep(0.3)
    check_equal(f"the last of {ATTEMPT_COUNT} attempts while one replica is down", outcomes[-1], "connected")
exit_with_result()
