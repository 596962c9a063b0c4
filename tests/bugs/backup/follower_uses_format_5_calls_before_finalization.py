# flags: long 0.4.0
"""`log dump --follow` must use `hold_entries` and the last byte of `read_entries` only from group format 5.

Release 0.4.0 founds a group, and this release runs it. Without a hold, the idle node purges the follower's last entry. Without the byte,
the follower continues after a restart of that node. A second group is finalized while its follower runs, and must keep the entry.

Cause: ChangeFollower used both calls at every group format.
"""
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from operator_support import EXECUTABLE, OperatedGroup, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until


def check_follower(group, is_finalized):
    """Returns a failure message, or None."""
    node = group.nodes[0]
    path = group.root / f"stream{node.index}"

    def has_streamed_row(text):
        group.execute_sql(f"INSERT INTO markers VALUES ('{text}')")
        return wait_until(lambda: text in path.read_text(), 20)

    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    group.execute_sql("CREATE TABLE markers (id text PRIMARY KEY)")
    with open(path, "wb") as output:
        follower = subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--data-dir", node.directory, "--timeout", "600"], stdout=output)
    try:
        require_result(has_streamed_row("first_marker"), "the stream does not start")
        if is_finalized:
            run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
        require_result(has_streamed_row("second_marker"), "the stream does not continue")
        [(index,)] = group.execute_sql("SELECT tallydb_applied_index()")
        arguments = ["log", "dump", "--data-dir", node.directory, "--from-index", index]
        is_purged = bool(wait_until(lambda: "was purged" in run_tallydb(*arguments, check=False).stderr, 100))
        if is_purged == is_finalized:
            return f"is_purged={is_purged} with is_finalized={is_finalized}"
        node.stop_server(signal.SIGTERM)
        node.start_server()
        return None if has_streamed_row("third_marker") else f"the follower ends after the restart with is_finalized={is_finalized}"
    finally:
        follower.kill()
        follower.wait()


with open_operated_group() as first_group:
    groups = [first_group, OperatedGroup(first_group.root, first_index=10)]
    try:
        for group in groups:
            group.settings.append("log_retention_seconds=5")
            group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
        with ThreadPoolExecutor() as executor:
            exit_with_verdict("; ".join(filter(None, executor.map(check_follower, groups, [False, True]))))
    finally:
        groups[1].kill_nodes()
