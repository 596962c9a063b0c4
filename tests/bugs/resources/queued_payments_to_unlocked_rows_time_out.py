# flags: long 0.4.0
"""A pile-up behind one prepared row does not stop payments to other rows (docs/limits.md: "payments to other rows continue").

3,000 clients call pay(1) behind a prepare, with the default lock_timeout, and retry after 55P03. 20 other clients call pay() on rows that
nobody has locked. Release 0.4.0 (--release) serves these 20 clients
within milliseconds, and stays within the memory bound.

Cause: StatementAdmission queues by statement text. Only the newest queued statement gets a probe token, and each arrival for the locked row
consumes one. A payment that is not the newest at the next probe waits behind the pile-up, until lock_timeout fails it with 55P03.
--control has no pile-up. With --setting, all clients send the same statement, and a setting selects the row.
"""
import collections
import os
import select
import sys
import threading
import time

import psycopg

import limits_support
from limits_support import IS_CONTROL, LimitedGroup, print_event

if "--release" in sys.argv:
    limits_support.EXECUTABLE = os.environ["TALLYDB_0_4_0"]
USES_SETTING = "--setting" in sys.argv
SHARED_STATEMENT = "SELECT pay(coalesce(current_setting('app.account_id', true)::int, 1))"
BUDGET_MB, WAITER_COUNT, PAYER_COUNT, DURATION_SECONDS = 128, 3000, 20, 50
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 100) id;
    CREATE TABLE history (id int PRIMARY KEY, memo text);
    CREATE FUNCTION pay(account_id int) RETURNS void LANGUAGE plpgsql AS
        'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = account_id; END'"""


def run_payer(connection, account_id):
    connection.execute(f"SET app.account_id = {account_id}")
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        try:
            if USES_SETTING:
                connection.execute(SHARED_STATEMENT, prepare=False)
            else:
                connection.execute("SELECT pay(%s)", [account_id])
            outcomes["committed"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate] += 1
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.05)


with LimitedGroup(node_count=1, memory_budget_mb=BUDGET_MB, max_message_size_mb=4, sql_thread_count=2) as group:
    node, administrator = group.nodes[0], group.connect()
    administrator.execute(SCHEMA)
    for batch in range(150):
        administrator.execute("INSERT INTO history SELECT id, repeat(md5(id::text), 30) FROM generate_series(%s::int, %s) id",
                              [batch * 2000, batch * 2000 + 1999])
    administrator.execute("SELECT count(*) FROM generate_series(1, 299999, 2) n, LATERAL (SELECT memo FROM history WHERE id = n LIMIT 1) h")
    payers = [group.connect() for _ in range(PAYER_COUNT)]
    waiters = {connection.pgconn.socket: connection for connection in (group.connect() for _ in range(WAITER_COUNT))}
    print_event(f"before the pile-up: memory_mb={node.get_memory_mb()}")
    administrator.execute("BEGIN; SELECT pay(1); PREPARE TRANSACTION 'settlement'")
    outcomes, latencies, peak_memory_mb = collections.Counter(), [], 0
    start_time = time.monotonic()
    end_time = start_time + DURATION_SECONDS
    threads = [threading.Thread(target=run_payer, args=(payer, index + 2)) for index, payer in enumerate(payers)]
    for thread in threads:
        thread.start()
    poller, idle_waiters, sent_count = select.poll(), [] if IS_CONTROL else list(waiters.values()), 0
    while time.monotonic() < end_time:
        while idle_waiters and sent_count < (time.monotonic() - start_time) * 400:  # 400 arrivals per second.
            connection = idle_waiters.pop()
            if USES_SETTING:
                connection.pgconn.send_query(SHARED_STATEMENT.encode())
            else:
                connection.pgconn.send_query_params(b"SELECT pay($1)", [b"1"])
            poller.register(connection.pgconn.socket, select.POLLIN)
            sent_count += 1
        for descriptor, _ in poller.poll(5):
            connection = waiters[descriptor]
            while connection.pgconn.get_result() is not None:
                pass
            poller.unregister(descriptor)
            idle_waiters.append(connection)
        peak_memory_mb = max(peak_memory_mb, node.get_memory_mb())
    print_event(administrator.execute("SELECT wait_event, count(*) FROM pg_stat_activity GROUP BY 1").fetchall())
    administrator.execute("COMMIT PREPARED 'settlement'")
    for thread in threads:
        thread.join()
    print_event(f"payments to unlocked rows: outcomes={dict(outcomes)} maximum_latency_seconds={max(latencies):.2f}; "
                f"peak_memory_mb={peak_memory_mb} bound_mb={BUDGET_MB * 5 // 4 + 64}")
    if set(outcomes) != {"committed"} or max(latencies) > 10:
        print("FAIL payments to unlocked rows failed, or waited for more than 10 s")
        sys.exit(1)
