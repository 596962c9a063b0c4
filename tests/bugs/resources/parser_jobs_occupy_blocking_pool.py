# flags: long
"""Statements of clients that have already disconnected occupy the node's whole blocking pool.

The lexer needs quadratic time for nested comment openings. ParseTree::Parse (sql/parser/parser.cc) runs it through RunBlocking,
which cannot be canceled, on the pool (base/blocking_pool.cc, 64 threads) that also serves cache misses, spills, large commits and
long statements. The script restricts the node to two cores. --control sends plain comments of the same size.
"""
import os
import time

from access_support import IS_CONTROL, MonitoredServer, execute_checked, exit_with_failures

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
COMMENT = "/*" + "xxxx" * 200000 + "*/" if IS_CONTROL else "/*" * 200000 + "*/" * 200000
with MonitoredServer(memory_budget_mb=1000, sql_thread_count=2) as node:
    execute_checked(node.connect(), """
        CREATE TABLE postings (id int PRIMARY KEY, memo text);
        INSERT INTO postings SELECT i, md5(i::text) FROM generate_series(1, 200000) i""")
    node.connect_as_new_role("reporter")
    node.kill()
    node.start()
    sessions = [node.connect("reporter") for _ in range(70)]
    for session in sessions:
        execute_checked(session, "SET statement_timeout = '1s'")
    for session in sessions:
        session.send_query("SELECT 1 " + COMMENT)
    time.sleep(10)
    for session in sessions:
        session.close()
    time.sleep(10)
    failures = [f"no reply in 15 s, with statement_timeout = 10 s: {statement[:70]}" for statement in (
        "SELECT count(memo) FROM postings",
        "SELECT count(*) FROM pg_locks")
        if node.connect().execute(f"SET statement_timeout = '10s'; {statement}", timeout_seconds=15).sqlstate == "timeout"]
    execute_checked(node.connect(), "SELECT count(*) FROM generate_series(1, 200000)", timeout_seconds=10)
exit_with_failures(failures)
