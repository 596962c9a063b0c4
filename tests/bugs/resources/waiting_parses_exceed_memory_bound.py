# flags: long
"""A pile-up behind a table lock waits within 1.25 times memory_budget_mb plus 64 MB, and does not kill the primary.

A migration has altered a table in an open transaction. 4,000 clients send an INSERT of 31 columns in the extended protocol, each with its own trace
comment. The budget holds 30 KB for each connection, and the control group has 300 MB, a third more than the bound of 224 MB.

Cause: Parse compiles the statement and then waits for the table lock, but admission begins only at Bind. These waiters are neither counted, queued
nor refused, and each holds its own parse tree and plan. --control omits the comments, so that the sessions share one plan.
"""
import contextlib
import sys
import time

import psycopg

from limits_support import IS_CONTROL, LimitedGroup

WAITER_COUNT, BOUND_MB = 4000, 224
COLUMN_NAMES = [f"column{index}" for index in range(31)]
STATEMENT = f"INSERT INTO entries ({', '.join(COLUMN_NAMES)}) VALUES ({', '.join(f'${index + 1}' for index in range(31))})"

with LimitedGroup(node_count=1, memory_mb=300, memory_budget_mb=128, max_message_size_mb=4, sql_thread_count=2) as group:
    node, administrator = group.nodes[0], group.connect()
    administrator.execute(f"CREATE TABLE entries ({', '.join(f'{name} text' for name in COLUMN_NAMES)})")
    waiters = [group.connect() for _ in range(WAITER_COUNT)]
    administrator.execute("BEGIN; ALTER TABLE entries ADD COLUMN note text")
    peak_memory_mb = 0
    with contextlib.suppress(psycopg.OperationalError):
        for index, waiter in enumerate(waiters):
            comment = "" if IS_CONTROL else f" /*traceparent='00-{index:032x}-01'*/"
            waiter.pgconn.send_query_params((STATEMENT + comment).encode(), [b"1"] * len(COLUMN_NAMES))
            time.sleep(0.001)
            peak_memory_mb = max(peak_memory_mb, node.get_memory_mb())
    time.sleep(2)
    is_failed = peak_memory_mb > BOUND_MB or node.process.poll() is not None
    print("FAIL" if is_failed else "ok", f"peak_memory_mb={peak_memory_mb} bound_mb={BOUND_MB} exit_code={node.process.poll()}")
    sys.exit(int(is_failed))
