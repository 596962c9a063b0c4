# flags: long
"""A STABLE function in an argument of EXECUTE reads a commit from after the statement's start.

Trigger: an earlier part of the argument waits for a lock while another transaction commits.

Cause: EvaluateStandaloneExpression (src/sql/executor/index_builds/table_operations.cc) ignores needs_snapshot.

--control uses the expression in a SELECT. --postgresql runs the schedule on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from constraints_support import IS_CONTROL, open_server, start_statement

with open_server(node_count=1) as server:
    writer, reader = server.connect(), server.connect()
    execute_sql(reader, """
        CREATE TABLE fees (amount int);
        INSERT INTO fees VALUES (1);
        CREATE FUNCTION get_fee() RETURNS int STABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN (SELECT amount FROM fees); END';
        CREATE FUNCTION acquire_lock() RETURNS int LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN 0; END';
        PREPARE select_value(int) AS SELECT $1""")
    execute_sql(writer, "BEGIN; SELECT acquire_lock(); UPDATE fees SET amount = 2")
    command = "SELECT" if IS_CONTROL else "EXECUTE select_value"
    fee = start_statement(reader, f"{command} (acquire_lock() + get_fee())", 0.5)
    execute_sql(writer, "COMMIT")
    check_equal("fee at the start of the statement", fee.result(), [(1,)])
exit_with_result()
