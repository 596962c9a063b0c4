# flags: long
"""A running statement keeps a copy of the catalog for every DDL commit of any session, until the node refuses memory.

A procedure updates one row and commits, in a loop. Another session creates and drops one temporary table 2,000 times. With 500 tables, the
node grows by about 0.6 MB for each temporary table. Then both sessions fail with 53200. One SELECT that calls a function with a temporary
table for 2,000 rows fails likewise.

Cause: TransactionCatalog::MergeChanges and ChangeObject (src/sql/catalog/transaction_catalog.cc) append each replaced catalog to
stale_objects_. ActiveStatement::BeginScope releases them only if no statement is open, and a CALL stays open across its COMMITs.

--control runs the same work as separate client statements. --postgresql runs on PostgreSQL 15.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from routines_support import IS_CONTROL, executor, open_server

ITERATION_COUNT = 2000
SCHEMA = """
DO $$ BEGIN FOR number IN 1..500 LOOP EXECUTE format('CREATE TABLE accounts_%s (id int PRIMARY KEY, balance int)', number); END LOOP; END $$;
INSERT INTO accounts_1 VALUES (1, 0);
CREATE TABLE stop_requests (id int);
CREATE PROCEDURE run_worker(batch_count int) LANGUAGE plpgsql AS $$
BEGIN
    FOR number IN 1..batch_count LOOP
        EXIT WHEN EXISTS (SELECT FROM stop_requests);
        UPDATE accounts_1 SET balance = balance + 1 WHERE id = 1;
        COMMIT;
        PERFORM pg_sleep(0.001);
    END LOOP;
END $$;
CREATE FUNCTION use_temporary_table() RETURNS int LANGUAGE plpgsql AS $$
BEGIN CREATE TEMP TABLE scratch (id int); INSERT INTO scratch VALUES (1); DROP TABLE scratch; RETURN 1; END $$"""


def run_worker(connection):
    if not IS_CONTROL:
        return try_sql(connection, "CALL run_worker(100000)")
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline and not execute_sql(connection, "SELECT 1 FROM stop_requests"):
        outcome = try_sql(connection, "CALL run_worker(1)")
    return outcome


def find_first_error(connection, statements):
    """Returns the index and SQLSTATE of the first statement that fails, or None."""
    for index, statement in enumerate(statements):
        if isinstance(outcome := try_sql(connection, statement), str):
            return index, outcome
    return None


with open_server(17300, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, SCHEMA)
    worker = executor.submit(run_worker, connect())
    check_equal("first error of the session with the temporary table",
                find_first_error(connect(), ["CREATE TEMP TABLE scratch (id int)", "DROP TABLE scratch"] * ITERATION_COUNT), None)
    time.sleep(0.5)
    execute_sql(connection, "INSERT INTO stop_requests VALUES (1)")
    check_equal("outcome of the procedure", worker.result(), -1)
    time.sleep(2)
    check_equal("first error of the function calls", find_first_error(
        connection, ["SELECT use_temporary_table()"] * ITERATION_COUNT if IS_CONTROL
        else [f"SELECT sum(use_temporary_table()) FROM generate_series(1, {ITERATION_COUNT})"]), None)
exit_with_result()
