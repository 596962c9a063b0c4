# flags: long
"""`log dump --follow --from-now` prints nothing, and fails after --timeout, while several sessions load batches of some megabytes.

Promise: S134 and S128. A consumer can start with --from-now, and the command fails only if no node shows that the stream is current.
log-dump.md does not say that the start needs a moment without a large transaction.

Cause: ChangeFollower::StartStream (src/cli/change_follower.cc) refuses a snapshot in which HasLargeUpload finds any unfinished
large write, and tries again with a new snapshot. Overlapping uploads never leave such a snapshot.

--control loads with one session.
"""
import sys
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until

session_count = 1 if "--control" in sys.argv else 12
stop_event = threading.Event()
commit_times = []


def load_batches(connection, number):
    execute_sql(connection, f"CREATE TABLE batch{number} (id serial PRIMARY KEY, body text)")
    while not stop_event.is_set():
        result = try_sql(connection, f"TRUNCATE batch{number}; INSERT INTO batch{number} (body) SELECT repeat(md5(i::text), 60) FROM generate_series(1, 4000) i")
        if result == 4000:
            commit_times.append(time.monotonic())


with open_group(17400, 4, ["memory_budget_mb=1000", "log_retention_size_mb=200", "max_primary_delay_ms=5000"]) as group:
    threads = [threading.Thread(target=load_batches, args=(group.connect(), number)) for number in range(session_count)]
    for thread in threads:
        thread.start()
    wait_until(lambda: len(commit_times) > 2 * session_count, 60)
    path, start_time = group.root / "stream", time.monotonic()
    follower = group.start_process(["log", "dump", "--follow", "--dir", group.directory, "--from-now", "--timeout", 20], path)
    wait_until(lambda: follower.poll() is not None or path.stat().st_size > 0, 40)
    print(f"{sum(commit_time > start_time for commit_time in commit_times)} commits in {time.monotonic() - start_time:.1f} s")
    check_equal("the stream has output, exit code and error text",
                (path.stat().st_size > 0, follower.poll(), path.with_suffix(".stderr").read_text()), (True, None, ""))
    follower.kill()
    stop_event.set()
    for thread in threads:
        thread.join()
exit_with_result()
