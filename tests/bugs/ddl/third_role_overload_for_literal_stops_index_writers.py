"""A third role's overload of an unrelated type stops all writes if the index's function passes a literal without a type.

Promise (sql-schema.md): another role's DDL that overloads a name in the bodies fails with 2BP01, so that the writers continue.
Cause: CanCompeteWithOverloads ignored a call whose argument is a literal without a type, such as round('1.5'). --control omits the overload.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE analyst; GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE lender;
        CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
            RETURN $1 + round('1.5') + floor('1.5'::unknown) + length(to_char($1, '9')); END$$;
        CREATE TABLE debts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON debts (add_fee(id)); SET ROLE analyst""")
    if not IS_CONTROL:
        # The first argument of to_char has a type, which uuid does not accept.
        for signature, expected in (("round(date)", "2BP01"), ("floor(date)", "2BP01"), ("to_char(uuid, text)", -1)):
            check_equal(signature, try_sql(connection, f"CREATE FUNCTION {signature} RETURNS int LANGUAGE sql AS 'SELECT 1'"), expected)
    check_equal("INSERT", try_sql(connect(), "INSERT INTO debts VALUES (2)"), 1)
exit_with_result()
