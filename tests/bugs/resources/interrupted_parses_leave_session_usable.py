"""Statements whose parsing a timeout has interrupted, also in EXECUTE, leave the session and the parser usable."""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

STATEMENT = "SELECT CASE " + " ".join(f"WHEN id = {number} THEN {number}" for number in range(20_000)) + " END FROM accounts"

with open_group(15600, 1, ["memory_budget_mb=1024"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE accounts AS SELECT 7 AS id; SET statement_timeout = '5ms'")
    for attempt in range(20):
        check_equal(f"{attempt=}", try_sql(connection, STATEMENT), "57014")
    connection = group.connect()
    execute_sql(connection, f"CREATE TABLE queries AS SELECT '{STATEMENT}' AS query; SET statement_timeout = '50ms'")
    check_equal("EXECUTE", try_sql(connection, "DO 'BEGIN EXECUTE (TABLE queries); END'"), "57014")
    check_equal("without a timeout", try_sql(group.connect(), STATEMENT), [(7,)])
    check_equal("syntax error", try_sql(group.connect(), STATEMENT + " WHERE"), "42601")
exit_with_result()
