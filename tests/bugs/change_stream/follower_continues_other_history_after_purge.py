# flags: long
"""A paused follower must fail if its group has returned to another history, even if the node has purged exactly the follower's last entry.

Trigger: the group returns to a volume snapshot, commits up to the follower's last index, and is idle until that entry is purged.
It runs once as described, and once with a restart of the node after the purge. --control omits the return, and that second run.

Cause: CheckOwnEntry accepted every checksum of a purged entry.
"""
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group, run_command, wait_for_stream, wait_until
from payments_support import IS_CONTROL, take_volume_snapshot


def insert_payments(connection, first_id, last_index):
    while execute_sql(connection, "SELECT tallydb_applied_index()")[0][0] < last_index:
        first_id += 1
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [first_id])


def check_follower(restarts_node):
    with open_group(17100 + 100 * restarts_node, 1, ["memory_budget_mb=256", "log_retention_seconds=1"]) as group:
        execute_sql(group.connect(), "CREATE TABLE payments (id bigint PRIMARY KEY)")
        return_to_snapshot = take_volume_snapshot(group)
        path = group.root / "stream"
        # In its own session, the stopped follower gets no SIGHUP when a process group becomes orphaned.
        with open(path, "wb") as output, open(path.with_suffix(".stderr"), "wb") as errors:
            follower = subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--dir", group.directory, "--timeout", "600"],
                                        stdout=output, stderr=errors, start_new_session=True)
        group.processes.append(follower)
        insert_payments(group.connect(), 0, 50)
        last_index = wait_for_stream(group.connect(), path)[-1]["index"]
        follower.send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            return_to_snapshot()
            insert_payments(group.connect(), 1000, last_index)
        dump_arguments = ["log", "dump", "--data-dir", group.get_node_directory(0), "--from-index", last_index]
        if not wait_until(lambda: "was purged" in run_command(*dump_arguments, check=False).stderr, 120):
            raise TimeoutError(f"index={last_index} was not purged")
        if restarts_node:
            group.stop_node(0, signal.SIGTERM)
            group.start_node(0)
        connection = group.connect()
        follower.send_signal(signal.SIGCONT)
        has_marker = bool(wait_for_stream(connection, path))
        error_text = path.with_suffix(".stderr").read_text()
        check_equal(f"with restarts_node={restarts_node}, the stream has a new commit, and its exit code", (has_marker, follower.poll()),
                    (True, None) if IS_CONTROL else (False, 1))
        if not IS_CONTROL:
            cause = "is purged" if restarts_node else "different histories"
            check_equal(f"error_text={error_text!r} has {cause!r}", cause in error_text, True)


with ThreadPoolExecutor() as executor:
    list(executor.map(check_follower, [False] if IS_CONTROL else [False, True]))
exit_with_result()
