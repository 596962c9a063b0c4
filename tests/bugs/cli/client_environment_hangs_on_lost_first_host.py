# flags: long
"""With `client.env` or a fleet's `<group>.env`, psql does not reach the new primary if the first listed node is paused or has lost power.

Promise: tutorial.md (libpq programs with `client.env` "find the primary by themselves"), runbooks.md "Failover" ("No action is needed"), O33.
Cause: WriteClientEnvironment (src/cli/client_environment.cc) exports no PGCONNECT_TIMEOUT, so libpq waits for the first host without a limit.
The control kills the process instead, so that the kernel refuses the connection.
"""
import contextlib
import subprocess
import tempfile

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict
from support.replica_group import ReplicaGroup

CLIENT_TIMEOUT_SECONDS = 15

with tempfile.TemporaryDirectory() as directory, contextlib.closing(ReplicaGroup(f"{directory}/group", 4, EXECUTABLE, sql_thread_count=2)) as group:
    group.start()
    first_node = group.nodes[0]
    if IS_CONTROL:
        first_node.kill()
    else:
        first_node.pause()
    primary = group.wait_for_primary(excluded_nodes=[first_node])
    try:
        subprocess.run(["sh", "-c", f". {group.directory}/client.env && exec psql -Xc 'CREATE TABLE accounts (id int)'"], check=True,
                       timeout=CLIENT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        exit_with_verdict(f"psql with client.env did not reach the primary {primary} within {CLIENT_TIMEOUT_SECONDS} s")
    exit_with_verdict("")
