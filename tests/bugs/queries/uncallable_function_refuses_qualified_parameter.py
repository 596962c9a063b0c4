"""A function that cannot be called with one row makes a qualified parameter fail with 0A000.

Promise (upgrading.md, sql.md): a function that works on 0.4.0 and on PostgreSQL keeps working.
Cause: RefuseFieldNotation ignores further required parameters, and accepts anyenum for a row.
--control omits the function amount.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE TABLE deposit AS SELECT 0 AS total;
        CREATE FUNCTION deposit(amount int) RETURNS int LANGUAGE sql
        AS 'SELECT total + deposit.amount FROM deposit'""")
    for parameters in ("deposit, int", "anyelement, anyelement", "anyenum"):
        execute_sql(connection, "BEGIN")
        if not IS_CONTROL:
            execute_sql(connection,
                        f"CREATE FUNCTION amount({parameters}) RETURNS int LANGUAGE sql AS 'SELECT 100'")
        check_equal(f"beside amount({parameters})", try_sql(connection, "SELECT deposit(5)"), [(5,)])
        execute_sql(connection, "ROLLBACK")
exit_with_result()
