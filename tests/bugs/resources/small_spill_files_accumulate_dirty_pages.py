# flags: long
"""Reports that each spill a few megabytes leave hundreds of megabytes of dirty pages, whose writeback stops all commits.

Promise: C18, C25.
Cause: only the spill files of running statements counted for the start of the writeback. Deleted ones waited for the pauses
of the file reclaimer with all their dirty pages. `sync` stands for the kernel's writeback, whose start depends on the machine's memory.
With --control, the report does not spill.
"""
import sys
import threading
import time

from limits_support import IS_CONTROL, LimitedGroup, print_event, run_command

MAXIMUM_COMMIT_SECONDS = 1.5
REPORT = f"""
    SELECT max(position), max(payload) FROM (
        SELECT payload, row_number() OVER (ORDER BY payload) AS position
        FROM (SELECT repeat(md5(id::text), 600) AS payload FROM generate_series(1, {10 if IS_CONTROL else 500}) id) source) sorted"""
is_stopped, commit_seconds, report_seconds = threading.Event(), [], []


def repeat_statement(statement, durations_seconds):
    with group.connect() as connection:
        while not is_stopped.wait(0.001):
            start_time = time.monotonic()
            connection.execute(statement)
            durations_seconds.append(time.monotonic() - start_time)


with LimitedGroup(node_count=1, cores_per_node=3, volume_mb=6000, memory_budget_mb=128) as group:
    group.execute_sql("CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)")
    group.nodes[0].limit_volume(mib_per_second=60, iops=3000)
    threads = [threading.Thread(target=repeat_statement, args=(REPORT, report_seconds)),
               threading.Thread(target=repeat_statement, args=("UPDATE counters SET value = value + 1", commit_seconds))]
    for thread in threads:
        thread.start()
    for _ in range(2):
        time.sleep(8)
        start_time = time.monotonic()
        run_command("sync", "--file-system", group.nodes[0].volume)
        print_event(f"the writeback took {time.monotonic() - start_time:.1f} s")
    has_lost_session = not all(thread.is_alive() for thread in threads)
    is_stopped.set()
    for thread in threads:
        thread.join()
    group.print_warnings()
print_event(f"{len(report_seconds)} reports; the slowest commit took {max(commit_seconds):.2f} s")
if has_lost_session or max(commit_seconds) > MAXIMUM_COMMIT_SECONDS:
    print(f"FAIL: the writeback of spill files stopped commits: has_lost_session={has_lost_session}")
    sys.exit(1)
