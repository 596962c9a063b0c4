# flags: long
"""A stream that starts with --from-now during overlapping large transactions has each row of each commit that it prints, exactly once.

Each transaction creates its table, so the names of its rows are known only from the log. --control loads with one session.
"""
import collections
import itertools
import sys
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, read_json_lines, wait_until

ROW_COUNT = 4000
SESSION_COUNT = 1 if "--control" in sys.argv else 6
stop_event = threading.Event()


def load_tables(connection, session_number):
    for number in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        name = f"batch_{session_number}_{number}"
        execute_sql(connection, f"CREATE TABLE {name} AS SELECT i AS id, repeat(md5(i::text), 60) AS body FROM generate_series(1, {ROW_COUNT}) i")
        execute_sql(connection, f"DROP TABLE {name}")


def check_stream(lines):
    """Returns the number of large commits that have a chunk from before the start of the stream."""
    chunk_rows, early_ids, early_commit_count = collections.defaultdict(list), set(), 0
    for line in lines:
        write_id = str(line.get("large_write_id"))
        if line["type"] == "chunk":
            chunk_rows[write_id] += [(row["table"], int(row["values"]["id"])) for row in line["rows"]]
            if line["index"] is None:
                early_ids.add(write_id)
        elif line["type"] == "commit" and write_id != "None":
            name = next(row["values"]["name"] for row in line["rows"] if row["table"] == "pg_catalog")
            check_equal(f"the chunks of {name} have its rows", sorted(chunk_rows[write_id]) == [(name, i + 1) for i in range(ROW_COUNT)], True)
            early_commit_count += write_id in early_ids
    return early_commit_count


with open_group(17400, 1, ["memory_budget_mb=1000", "log_retention_size_mb=1000", "max_primary_delay_ms=5000"]) as group:
    threads = [threading.Thread(target=load_tables, args=(group.connect(), number), daemon=True) for number in range(SESSION_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    early_count = 0
    for attempt in range(6):
        path = group.root / f"stream{attempt}"
        follower = group.start_process(["log", "dump", "--follow", "--dir", group.directory, "--from-now"], path)
        wait_until(lambda: follower.poll() is not None or path.stat().st_size > 100 << 20, 30)
        check_equal("exit code and error text", (follower.poll(), path.with_suffix(".stderr").read_text()), (None, ""))
        follower.kill()
        follower.wait()
        early_count += check_stream(read_json_lines(path))
        path.unlink()
    stop_event.set()
    for thread in threads:
        thread.join()
    if SESSION_COUNT > 1:
        check_equal("a stream has started during an upload", early_count > 0, True)
exit_with_result()
