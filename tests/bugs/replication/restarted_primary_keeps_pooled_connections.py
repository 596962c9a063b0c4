# flags: long
"""A primary that loses its role by a restart keeps a new connection open after it has refused a write with 25006.

WireServer::HandleRoleChange (src/pgwire/wire_server.cc) sets stale_routing_end only when the running process steps down.
A crashed or restarted primary is back as a replica in under a second, before a load balancer's health checks fail. A pool
such as PgBouncer reconnects to it, and those connections then refuse every write for their whole lifetime.
--control moves the role with `tallydb promote`.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, try_sql
from clients_support import IS_CONTROL

with open_group(27900, 4) as group:
    former_index = group.get_primary_index()
    execute_sql(group.connect(), "CREATE TABLE payments (id int)")
    start_time = time.monotonic()
    if IS_CONTROL:
        run_command("promote", "--data-dir", group.get_node_directory((former_index + 1) % 4))
    else:
        group.stop_node(former_index)
        group.get_primary_index()
        group.start_node(former_index)
    time.sleep(0.3)
    pooled_connection = group.connect(former_index)
    print(f"connected to the former primary after {time.monotonic() - start_time:.1f} s")
    print("first write:", try_sql(pooled_connection, "INSERT INTO payments VALUES (1)"))
    sqlstate = try_sql(pooled_connection, "INSERT INTO payments VALUES (1)")
    check_equal(f"the connection is closed before the second write (sqlstate={sqlstate})", sqlstate in ("disconnected", "08006"), True)
exit_with_result()
