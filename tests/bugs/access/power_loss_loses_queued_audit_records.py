# flags: open long
"""A committed CREATE ROLE has no audit record if the node loses power while nothing reads its stderr.

Promise: O83 (each change of a role has a record).
Cause: the statement waits for the copy of its record in `audit-spool`, but that file is not synced. --control only kills the node.
"""
import signal
import subprocess

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group

with open_group(0, ["log_segment_size_mb=4"]) as group:
    node = group.create_node()
    node.mount_faulty_disk()
    group.found_group([node])
    node.stop_server(signal.SIGTERM)
    server = node.process = subprocess.Popen([EXECUTABLE, "server", "--data-dir", node.directory], stderr=subprocess.PIPE, text=True)
    group.commit_sql("DROP ROLE IF EXISTS teller;" * 1000)  # The records fill the pipe.
    group.commit_sql("CREATE ROLE teller SUPERUSER")
    if IS_CONTROL:
        node.stop_server()
    else:
        node.cut_power()
    node.start_server()
    assert group.commit_sql("SELECT 'teller'::regrole")
    node.stop_server(signal.SIGTERM)
    check_equal("the CREATE ROLE has a record", "SUPERUSER" in server.stderr.read() + node.log_path.read_text(), True)
exit_with_result()
