"""CREATE INDEX CONCURRENTLY fails on a row of a prepared transaction that is rolled back later.

Cause: ComputeIndexAmendment (src/sql/executor/index_builds/index_catch_up.cc) returns the error of the index expression.

--control prepares a valid row. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from transactions_support import IS_CONTROL, open_server, start_statement

SUCCESS = -1

with open_server(21000, node_count=1) as connect:
    writer, migrator = connect(), connect()
    execute_sql(writer, """CREATE TABLE loans (id int PRIMARY KEY, term int);
        CREATE FUNCTION get_rate(term int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 100 / term; END'""")
    for row_id, (expression, decision, expected) in enumerate([
            ("100 / term", "ROLLBACK", SUCCESS), ("get_rate(term)", "ROLLBACK", SUCCESS),
            ("200 / term", "COMMIT", SUCCESS if IS_CONTROL else "22012")]):
        execute_sql(writer, f"BEGIN; INSERT INTO loans VALUES ({row_id}, {int(IS_CONTROL)}); PREPARE TRANSACTION '{row_id}'")
        build = start_statement(migrator, f"CREATE INDEX CONCURRENTLY rates ON loans (({expression}))", delay_seconds=0.8)
        execute_sql(writer, f"{decision} PREPARED '{row_id}'")
        check_equal(f"index on {expression} after {decision} PREPARED", build.result(), expected)
        execute_sql(writer, "DROP INDEX IF EXISTS rates")
exit_with_result()
