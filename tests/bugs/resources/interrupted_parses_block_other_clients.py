# flags: long 0.4.0
"""One client that repeats a large statement with a timeout blocks the ordinary 90 KB INSERTs of all other clients for seconds.

Cause: a reverted change parsed no text above 64 KiB while two abandoned parses of any session were running.
--control gives that client no timeout, and --release runs release 0.4.0.
"""
import os
import sys
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group

LARGE_STATEMENT = "SELECT CASE " + " ".join(f"WHEN id = {number} THEN {number}" for number in range(50_000)) + " END FROM accounts"


def format_insert(row_count):
    return "INSERT INTO entries VALUES " + ", ".join(f"({number}, '{'x' * 100}')" for number in range(row_count))


def repeat_large_statement(connection):
    while time.monotonic() < end_time:
        try_sql(connection, LARGE_STATEMENT)


executable = os.environ["TALLYDB_0_4_0"] if "--release" in sys.argv else NEW_EXECUTABLE
with open_release_group(executable, 25000, settings=["memory_budget_mb=4096"]) as group:
    reporter, writer = group.connect(), group.connect()
    execute_sql(writer, "CREATE TABLE accounts (id int); CREATE TABLE entries (id int, note text); SET statement_timeout = '300ms'")
    execute_sql(reporter, f"SET statement_timeout = {0 if IS_CONTROL else 100}")
    end_time = time.monotonic() + 10
    thread = threading.Thread(target=repeat_large_statement, args=(reporter,))
    thread.start()
    results = []
    while time.monotonic() < end_time:
        results.append(try_sql(writer, format_insert(800 + len(results))))  # A new row count misses the statement cache.
        time.sleep(0.05)
    thread.join()
    check_equal(f"timeouts among {len(results)} INSERTs", results.count("57014"), 0)
exit_with_result()
