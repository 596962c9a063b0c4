# flags: long 0.4.0
"""Admission never delays an administrator, and a forgotten prepare does not stop statements that do not conflict with it.

3,000 clients call pay($1) behind one prepare. Each text ends in a trace comment, as sqlcommenter and OpenTelemetry add it. The query of
pg_prepared_xacts that finds the prepare, by a superuser (the application is one too) and the application's SELECT 1 then wait for 30 s and fail
with 55P03. With an ordinary application role (--ordinary-role), the same happens to an operator in pg_monitor. Release 0.4.0 (--release) answers
at once, within the memory bound.

Cause: the extended protocol keeps comments in the text of a class. The first 32 waiters of an event loop occupy all classes, and FindOrAddClass
puts every other statement, also one that reads no table, into the overflow class of the pile-up. Only its newest statement gets a probe token.
--control omits the comments.
"""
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
WAITER_COUNT, ARRIVALS_PER_SECOND, DURATION_SECONDS = 3000, 400, 40
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO accounts VALUES (1, 0);
    CREATE USER application PASSWORD 'application-password';
    CREATE USER operator PASSWORD 'operator-password' IN ROLE pg_monitor;
    GRANT ALL ON accounts TO application;
    CREATE FUNCTION pay(account_id int) RETURNS void LANGUAGE plpgsql AS
        'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = account_id; END'"""
failures = []


def repeat_query(role_name, connection, statement):
    while time.monotonic() < end_time:
        query_start_time, sqlstate = time.monotonic(), None
        try:
            connection.execute(statement)
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        if (latency_seconds := time.monotonic() - query_start_time) > 10 or sqlstate:
            failures.append(f"{statement} of the {role_name}: latency_seconds={latency_seconds:.1f} sqlstate={sqlstate}")
        time.sleep(0.05)


with LimitedGroup(node_count=1, memory_budget_mb=128, max_message_size_mb=4, sql_thread_count=2) as group:
    orchestrator = group.connect()
    orchestrator.execute(SCHEMA)
    login = {"user": "application", "password": "application-password"} if "--ordinary-role" in sys.argv else {}
    probes = [("superuser", group.connect(), "SELECT gid FROM pg_prepared_xacts"),
              ("operator", group.connect(user="operator", password="operator-password"), "SELECT gid FROM pg_prepared_xacts"),
              ("application", group.connect(**login), "SELECT 1")]
    waiters = {connection.pgconn.socket: connection for connection in (group.connect(**login) for _ in range(WAITER_COUNT))}
    orchestrator.execute("BEGIN; SELECT pay(1); PREPARE TRANSACTION 'settlement'")
    start_time = time.monotonic()
    end_time = start_time + DURATION_SECONDS
    threads = [threading.Thread(target=repeat_query, args=probe) for probe in probes]
    for thread in threads:
        thread.start()
    poller, idle_waiters, sent_count, peak_memory_mb = select.poll(), list(waiters.values()), 0, 0
    while time.monotonic() < end_time:
        while idle_waiters and sent_count < (time.monotonic() - start_time) * ARRIVALS_PER_SECOND:
            connection = idle_waiters.pop()
            comment = "" if IS_CONTROL else f" /*traceparent='00-{sent_count:032x}-01'*/"
            connection.pgconn.send_query_params(f"SELECT pay($1){comment}".encode(), [b"1"])
            poller.register(connection.pgconn.socket, select.POLLIN)
            sent_count += 1
        for descriptor, _ in poller.poll(5):
            while waiters[descriptor].pgconn.get_result() is not None:
                pass
            poller.unregister(descriptor)
            idle_waiters.append(waiters[descriptor])
        peak_memory_mb = max(peak_memory_mb, group.nodes[0].get_memory_mb())
    orchestrator.execute("COMMIT PREPARED 'settlement'")
    for thread in threads:
        thread.join()
    print_event(f"peak_memory_mb={peak_memory_mb} bound_mb=224")
    for failure in failures:
        print("FAIL", failure)
    sys.exit(1 if failures else 0)
