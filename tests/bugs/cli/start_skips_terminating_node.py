# flags: long race
"""`kill PID; tallydb cluster start` exits with 0, starts no node, and leaves that node down.

Trigger: the node has received SIGTERM, and still holds the lock of tallydb.pid during its shutdown.
Cause: IsProcessExiting (src/cli/local_nodes.cc) detects only SIGKILL and an exited main thread.
--control waits for the exit first.
"""
import os
import signal
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command

with open_group(15600, 3) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE events (payload text)")
    for _ in range(100):  # The shutdown flushes these rows.
        execute_sql(connection, "INSERT INTO events SELECT md5(id::text) FROM generate_series(1, 1000) id")
    index = group.get_primary_index()
    if "--control" in sys.argv:
        group.stop_node(index, signal.SIGTERM)
    else:
        os.kill(group.get_pid(index), signal.SIGTERM)
    result = run_command("cluster", "start", "--dir", group.directory, check=False)
    print(result.stdout, result.stderr)
    time.sleep(3)
    if result.returncode == 0:
        check_equal(f"node{index} runs after cluster start", group.get_pid(index) is not None, True)
exit_with_result()
