# flags: open long
"""Through `tallydb proxy`, the first attempt of asyncpg fails with 57P03 after the loss of the first node of its host list.

Promise: S70 (drivers find the primary as they do without the proxy).
Cause: the proxy closes a node's listener only after a client's connection to that node has failed. That client gets 57P03, and asyncpg
tries the next host only after a socket error. --control connects to the nodes directly.
"""
import asyncio

import asyncpg

from audit_support import check_equal, exit_with_result, open_group
from clients_support import IS_CONTROL, start_group_proxy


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
    assert asyncio.run(try_query([ports[replica_index]], group.password)) == "connected"
    group.stop_node(replica_index)
    outcome = asyncio.run(try_query(ports[replica_index:] + ports[:replica_index], group.password))
    check_equal("the first attempt after the loss of a replica", outcome, "connected")
exit_with_result()
