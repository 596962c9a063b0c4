# flags: long 0.4.0
"""Beside a pile-up, when a probing statement ends, "the next can start at once, so payments to other rows continue" (docs/limits.md).

2,500 calls wait behind a prepare, and no further one arrives for that row. Then 800 clients each send one payment to an unlocked row. They
complete at ten per second and SQL thread, and the rest fail with 55P03 after 30 s. Release 0.4.0 (--release) commits all within a second.

Cause: StatementAdmission::ReleaseStatement puts a returned token into probe_token_count, which only a new arrival reads. No queued statement
gets it, so each waits for a token of its own from the timer. --control decides the prepare before the payments.
"""
import collections
import os
import select
import sys
import time

import psycopg

import limits_support
from limits_support import IS_CONTROL, LimitedGroup, print_event

if "--release" in sys.argv:
    limits_support.EXECUTABLE = os.environ["TALLYDB_0_4_0"]
WAITER_COUNT, PAYER_COUNT = 2500, 800
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 1000) id;
    CREATE TABLE history (id int PRIMARY KEY, memo text);
    CREATE FUNCTION pay(account_id int) RETURNS void LANGUAGE plpgsql AS
        'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = account_id; END'"""

with LimitedGroup(node_count=1, memory_budget_mb=128, max_message_size_mb=4, sql_thread_count=2) as group:
    orchestrator = group.connect()
    orchestrator.execute(SCHEMA)
    for first_id in range(0, 100_000, 2000):  # Fills the caches.
        orchestrator.execute("INSERT INTO history SELECT id, repeat(md5(id::text), 30) FROM generate_series(%s::int, %s) id", [first_id, first_id + 1999])
    waiters = [group.connect(options="-c lock_timeout=0") for _ in range(WAITER_COUNT)]
    payers = {connection.pgconn.socket: connection for connection in (group.connect() for _ in range(PAYER_COUNT))}
    orchestrator.execute("BEGIN; SELECT pay(1); PREPARE TRANSACTION 'settlement'")
    for waiter in waiters:
        waiter.pgconn.send_query(b"SELECT pay(1)")
        time.sleep(0.001)
    time.sleep(2)
    print_event(orchestrator.execute("SELECT wait_event, count(*) FROM pg_stat_activity GROUP BY 1").fetchall())
    if IS_CONTROL:
        orchestrator.execute("COMMIT PREPARED 'settlement'")
    poller, outcomes, start_time = select.poll(), collections.Counter(), time.monotonic()
    for index, payer in enumerate(payers.values()):
        payer.pgconn.send_query(f"SELECT pay({index + 2})".encode())
        poller.register(payer.pgconn.socket, select.POLLIN)
    while outcomes.total() < PAYER_COUNT and time.monotonic() < start_time + 60:
        for descriptor, _ in poller.poll(1000):
            poller.unregister(descriptor)
            outcomes[(payers[descriptor].pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"committed").decode()] += 1
    duration_seconds = time.monotonic() - start_time
    summary = f"outcomes={dict(outcomes)} duration_seconds={duration_seconds:.1f} memory_mb={group.nodes[0].get_memory_mb()} bound_mb=224"
    if outcomes["committed"] != PAYER_COUNT or duration_seconds > 10:
        print("FAIL", summary)
        sys.exit(1)
    print_event(summary)
