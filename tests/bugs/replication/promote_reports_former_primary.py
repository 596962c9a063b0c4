# flags: long
"""`promote` reports that the former primary has won the election, although its target has.

Cause: a status report combines the new epoch with the role of the transaction manager, which learns of a step-down from
another thread. The script pauses the threads that deliver that notification, as a busy machine does.
With --control, no thread is paused.
"""
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until
from ptrace_support import pause_threads

with open_group(4, ["election_timeout_ms=5000"]) as group:
    primary = group.find_primary()
    successor = next(node for node in group.nodes if node is not primary)
    group.wait_for_old_disk_tolerance(primary)
    group.commit_sql("CREATE TABLE events (id int)")
    time.sleep(0.5)  # The threads must be idle, because a switchover waits for the entries that they process.
    with pause_threads(primary.process.pid, [] if IS_CONTROL else ["raft-timer", "commit"]):
        result = group.run_administration(primary, "promote", "--member", successor.peer_address, check=False)
    require_result(wait_until(lambda: group.find_primary() is successor), f"no switchover: {result.stderr}")
    check_equal("the exit code and the error of promote", (result.returncode, result.stderr), (0, ""))
exit_with_result()
