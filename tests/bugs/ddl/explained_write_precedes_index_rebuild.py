"""EXPLAIN ANALYZE of an INSERT, or CREATE TABLE AS with one, fails with 55000 after DDL of its transaction on an index's callee."""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from function_definitions import format_function
from function_index_support import INDEXED_TABLE

with open_database(24640) as connect:
    connection = connect()
    execute_sql(connection, format_function("add_fee(bigint)", "$1::int") + format_function("make_code(int)", "add_fee($1)")
                + INDEXED_TABLE)
    insertion = "INSERT INTO accounts VALUES (1) RETURNING id"
    for statement in (f"EXPLAIN ANALYZE {insertion}", f"EXPLAIN (ANALYZE on) WITH added AS ({insertion}) TABLE added",
                      f"CREATE TABLE added_accounts AS WITH added AS ({insertion}) TABLE added"):
        check_equal(statement, try_sql(connection, format_function("add_fee(int)", "$1 + 10") + statement), "23505")
exit_with_result()
