# flags: long
"""A pile-up behind one prepared row waits within 1.25 times memory_budget_mb plus 64 MB, and does not kill the primary.

4,000 clients run BEGIN; INSERT; COMMIT. A deferred constraint trigger posts each entry to the account that a prepare has locked, so they wait
inside COMMIT. The budget holds 30 KB for each connection, and the control group has 300 MB, a third more than the bound of 224 MB.

Cause: SessionContext::AdmitStatement exempts every transaction command, so such a COMMIT is neither counted nor queued. Its class_ is null, so
AdmitLockWait never refuses it either. --control runs the same INSERT and trigger without a transaction block, which is admitted.
"""
import sys
import time

import psycopg

from limits_support import IS_CONTROL, LimitedGroup, print_event

WAITER_COUNT, ARRIVALS_PER_SECOND, BOUND_MB = 4000, 800, 224
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO accounts VALUES (1, 0);
    CREATE TABLE entries (id int);
    CREATE FUNCTION pay(account_id int) RETURNS void LANGUAGE plpgsql AS
        'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = account_id; END';
    CREATE FUNCTION post_entry(depth int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE
        memo text := repeat('x', 2000 + depth);
    BEGIN
        IF depth > 0 THEN RETURN post_entry(depth - 1) + length(memo); END IF;
        PERFORM pay(1);
        RETURN 1;
    END $$;
    CREATE FUNCTION post_new_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM post_entry(2); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER posting AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post_new_entry()"""

with LimitedGroup(node_count=1, memory_mb=300, memory_budget_mb=128, max_message_size_mb=4, sql_thread_count=2) as group:
    node, orchestrator = group.nodes[0], group.connect()
    orchestrator.execute(SCHEMA)
    waiters = [group.connect() for _ in range(WAITER_COUNT)]
    orchestrator.execute("BEGIN; SELECT pay(1); PREPARE TRANSACTION 'settlement'")
    start_time, sent_count, peak_memory_mb = time.monotonic(), 0, 0
    while time.monotonic() < start_time + 12 and node.process.poll() is None:
        if sent_count < min(WAITER_COUNT, (time.monotonic() - start_time) * ARRIVALS_PER_SECOND):
            statement = f"INSERT INTO entries VALUES ({sent_count})"
            try:
                waiters[sent_count].pgconn.send_query((statement if IS_CONTROL else f"BEGIN; {statement}; COMMIT").encode())
            except psycopg.Error as error:
                print_event(error)
                break
            sent_count += 1
        else:
            time.sleep(0.005)
        peak_memory_mb = max(peak_memory_mb, node.get_memory_mb())
    time.sleep(1)
    summary = f"sent_count={sent_count} peak_memory_mb={peak_memory_mb} bound_mb={BOUND_MB} exit_code={node.process.poll()}"
    if peak_memory_mb > BOUND_MB or node.process.poll() is not None:
        print("FAIL", summary)
        sys.exit(1)
    print_event(summary)
