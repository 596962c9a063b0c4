"""A replica without a free socket answers before the TLS negotiation, after which libpq does not try the primary.

Cause: WireServer::AdmitClient writes 53300 at once. libpq tries the next host only after 57P03 or a failed connect.
--control leaves the socket free.
"""
import socket
import sys

import psycopg2

from audit_support import check_equal, exit_with_result, open_group, wait_until

with open_group(24700, 2, ["memory_budget_mb=256", "max_pending_logins=1"]) as group:
    primary_index = group.get_primary_index()
    replica_port, primary_port = group.base_port + 1 - primary_index, group.base_port + primary_index
    if "--control" not in sys.argv:
        idle_socket = socket.create_connection(("127.0.0.1", replica_port))
        assert wait_until(lambda: group.get_metrics(1 - primary_index)["pending_logins"] == 1)
    try:
        result = psycopg2.connect(host="127.0.0.1,127.0.0.1", port=f"{replica_port},{primary_port}", user="tallydb",
                                  password=group.password, target_session_attrs="primary").info.port
    except psycopg2.OperationalError as error:
        result = str(error)
    check_equal("port of the connection", result, primary_port)
exit_with_result()
