"""A third role's overload stops all writes of a table whose index function passes unknown('1.5') to that name.

Promise (a07a05c1): the overload fails with 2BP01, as it does for '1.5'::unknown.
Cause: IsUntypedLiteral does not recognize a cast in function syntax. --control omits the overload.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE analyst; GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE lender;
        CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN $1 + round(unknown('1.5')); END$$;
        CREATE TABLE debts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON debts (add_fee(id)); SET ROLE analyst""")
    if not IS_CONTROL:
        print(try_sql(connection, "CREATE FUNCTION round(date) RETURNS int LANGUAGE sql AS 'SELECT 1'"))
    check_equal("INSERT", try_sql(connect(), "INSERT INTO debts VALUES (2)"), 1)
exit_with_result()
