# flags: long
"""`log dump --follow --dir --timeout 20` exits instead of continuing from another node if its node stops answering.

ReadRemoteEntries in src/backup/log_service.cc waits kReadTimeout = 30 s. ChangeFollower::Run in src/cli/change_follower.cc
then finds that --timeout has passed, and returns before it has asked any other node. --control kills the node instead."""
import os
import signal
import time
from pathlib import Path

from audit_support import (check_equal, execute_sql, exit_with_result, open_connection, open_group,
                           wait_for_stream, wait_until)
from backup_support import IS_CONTROL, start_follower

with open_group(15600) as group:
    connection = group.connect()
    path = start_follower(group, "stream", "--timeout", 20)
    follower = group.processes[-1]
    wait_for_stream(connection, path)
    os.kill(group.get_pid(0), signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    start_time = time.monotonic()
    connection = wait_until(lambda: open_connection([group.base_port + index for index in (1, 2, 3)], group.password, "read-write"))
    execute_sql(connection, "INSERT INTO markers VALUES ('after the fault')")
    wait_until(lambda: "after the fault" in path.read_text() or follower.poll() is not None, 90)
    print(f"after {time.monotonic() - start_time:.1f} s:", Path(f"{path}.stderr").read_text().strip())
    check_equal("exit code of the follower, and whether it printed the commit", (follower.poll(), "after the fault" in path.read_text()), (None, True))
exit_with_result()
