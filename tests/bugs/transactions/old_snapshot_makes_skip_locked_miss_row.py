"""SKIP LOCKED misses a row, and NOWAIT fails on it, although no statement has selected or changed it.

Trigger: a REPEATABLE READ transaction updates, by its primary key, a row that its snapshot lacks (0 rows).

Cause: LockRows::LockDirectly (src/sql/executor/writes/lock_rows.cc) makes its lock tentative only with a filter.
Above READ COMMITTED, AcquireAndReadRow also undoes the lock if CheckAgainstSnapshot finds no row.

--control updates another absent key. --postgresql runs the load on PostgreSQL 15.
"""
import collections
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from constraints_support import IS_CONTROL, executor, open_server


def count_results(connection, statement, deadline):
    result_counts = collections.Counter()
    while time.monotonic() < deadline or not result_counts:
        result_counts[str(try_sql(connection, statement))] += 1
    return result_counts


with open_server(node_count=1) as server:
    worker, updater = server.connect(), server.connect()
    execute_sql(worker, "CREATE TABLE jobs (id int PRIMARY KEY, priority int)")
    execute_sql(updater, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM jobs")
    execute_sql(worker, "INSERT INTO jobs VALUES (1, 0)")
    update = f"UPDATE jobs SET priority = 1 WHERE id = {2 if IS_CONTROL else 1};"
    for policy in ("SKIP LOCKED", "NOWAIT"):
        deadline = time.monotonic() + 1
        updates = executor.submit(count_results, updater, update * 50, deadline)
        results = count_results(worker, f"SELECT id FROM jobs FOR UPDATE {policy}", deadline)
        assert set(updates.result()) == {"0"}, f"unexpected results of the update: {updates.result()}"
        check_equal(f"results of {policy} {dict(results)}", set(results), {"[(1,)]"})
exit_with_result()
