"""Runs a pile-up on three nodes through cancellations, terminations, disconnections, pauses and kills, and checks each outcome.

A confirmed request must exist, one that failed with a definite error must not, and the balances must equal the count of requests.
"""
import collections
import random
import select
import signal
import sys
import threading
import time

import psycopg

from limits_support import LimitedGroup, print_event

SESSION_COUNT, ROUND_COUNT = 900, 8
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 5) id;
    CREATE TABLE requests (id int PRIMARY KEY);
    CREATE USER application PASSWORD 'application-password';
    GRANT ALL ON accounts, requests TO application;
    CREATE FUNCTION pay(request_id int, account_id int, depth int DEFAULT 6) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE
        memo text := repeat('x', 12000 + depth);
    BEGIN
        IF depth > 0 THEN RETURN pay(request_id, account_id, depth - 1) + 0 * length(memo); END IF;
        UPDATE accounts SET balance = balance + 1 WHERE id = account_id;
        INSERT INTO requests VALUES (request_id);
        RETURN 1;
    END $$"""
outcomes = {}


def read_outcome(connection):
    outcome, poller = "confirmed", select.poll()
    try:
        poller.register(connection.pgconn.socket, select.POLLIN)
        while True:
            while connection.pgconn.is_busy():
                if not poller.poll(40_000):
                    return "hung"
                connection.pgconn.consume_input()
            if (result := connection.pgconn.get_result()) is None:
                return outcome
            if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
                outcome = (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"unknown").decode()
    except psycopg.Error:
        return "unknown"


with LimitedGroup(node_count=3, memory_budget_mb=128, max_message_size_mb=4, sql_thread_count=2) as group:
    group.execute_sql(SCHEMA)
    for round_index in range(ROUND_COUNT):
        primary, administrator = group.wait_for_primary(), group.connect()
        sessions = {round_index * SESSION_COUNT + index: primary.connect(user="application", password="application-password")
                    for index in range(SESSION_COUNT)}
        administrator.execute(f"BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE; PREPARE TRANSACTION 'round{round_index}'")
        for request_id, session in sessions.items():
            account_id = random.choice([1, 1, 1, 1, 2])
            if request_id % 2:
                session.pgconn.send_query_params(b"SELECT pay($1, $2)", [b"%d" % request_id, b"%d" % account_id])
            else:
                timeout = random.choice(["statement_timeout = 1500", "lock_timeout = 1500", "lock_timeout = 0", "lock_timeout = 0"])
                session.pgconn.send_query(f"SET {timeout}; SELECT pay({request_id}, {account_id})".encode())
        time.sleep(1.3)
        wait_events = administrator.execute("SELECT wait_event, count(*) FROM pg_stat_activity GROUP BY 1").fetchall()
        for request_id in random.sample(list(sessions), 100):
            sessions.pop(request_id).close()
        administrator.execute("SELECT CASE WHEN pid % 2 = 0 THEN pg_cancel_backend(pid) ELSE pg_terminate_backend(pid) END "
                              "FROM pg_stat_activity WHERE usename = 'application' AND random() < 0.2")
        fault, stop_start_time = ["none", "pause", "kill", "terminate"][round_index % 4], time.monotonic()
        if fault == "pause":
            primary.process.send_signal(signal.SIGSTOP)
            threading.Timer(3, primary.process.send_signal, [signal.SIGCONT]).start()
            time.sleep(3.2)
        elif fault != "none":
            if round_index > 3:
                administrator.execute(f"COMMIT PREPARED 'round{round_index}'")
                time.sleep(0.05)
            primary.stop_server(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            print_event(f"exit_code={primary.process.returncode} after {time.monotonic() - stop_start_time:.1f} s")
            primary.start_server()
        group.wait_for_primary()
        for (gid,) in group.execute_sql("SELECT gid FROM pg_prepared_xacts"):
            group.execute_sql(f"COMMIT PREPARED '{gid}'")
        round_outcomes = {request_id: read_outcome(session) for request_id, session in sessions.items()}
        outcomes.update(round_outcomes)
        print_event(fault, wait_events, dict(collections.Counter(round_outcomes.values())), [node.process.poll() for node in group.nodes])
        for session in sessions.values():
            session.close()
    stored_ids = {row[0] for row in group.execute_sql("SELECT id FROM requests")}
    violations = [(request_id, outcome) for request_id, outcome in outcomes.items() if outcome == "hung"
                  or (outcome == "confirmed" and request_id not in stored_ids)
                  or (outcome in ("57014", "55P03", "53200", "25006", "40001", "40P01") and request_id in stored_ids)]
    total_balance = group.execute_sql("SELECT sum(balance) FROM accounts")[0][0]
    if violations or total_balance != len(stored_ids) or any(node.process.poll() is not None for node in group.nodes):
        print(f"FAIL violations={violations[:10]} total_balance={total_balance} request_count={len(stored_ids)}")
        sys.exit(1)
    print_event(f"request_count={len(stored_ids)}")
