# flags: open long
"""A statement that passes waiting DDL causes 40P01, for that DDL or for a plain UPDATE.

Cause: TableLocks grants a compatible request when the PriorityWindow of the DDL closes. In PostgreSQL the
statement waits behind the DDL, and so holds no lock of the cycle.

--postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from transactions_support import open_server, start_statement

UPDATE_ACCOUNT = "UPDATE accounts SET balance = balance + 1"
UPDATE_TOTAL = "UPDATE totals SET balance = balance + 1"
ALTER = "ALTER TABLE accounts ADD CHECK (balance >= 0)"
# Each step has the index of a connection and its statements.
SCHEDULES = {
    "DDL": [(0, "BEGIN; SELECT FROM accounts"), (1, f"{UPDATE_TOTAL}; {ALTER}"),
            (2, f"{UPDATE_ACCOUNT}; {UPDATE_TOTAL}"), (0, "COMMIT")],
    "UPDATE": [(0, f"BEGIN; SELECT FROM accounts; {UPDATE_TOTAL}"), (1, ALTER),
               (2, f"{UPDATE_ACCOUNT}; {UPDATE_TOTAL}"), (0, f"{UPDATE_ACCOUNT}; COMMIT")],
}

with open_server(21000, node_count=1) as connect:
    execute_sql(connect(), "CREATE TABLE accounts AS SELECT 0 AS balance; CREATE TABLE totals AS TABLE accounts")
    for victim, schedule in SCHEDULES.items():
        connections = [connect() for _ in range(3)]
        steps = [start_statement(connections[index], statement, delay_seconds=0.5) for index, statement in schedule]
        check_equal(f"deadlocks in the schedule for victim={victim}", [step.result() for step in steps].count("40P01"), 0)
        for connection in connections:
            connection.close()
exit_with_result()
