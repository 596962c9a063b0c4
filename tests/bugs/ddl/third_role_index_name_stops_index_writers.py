"""A third role's index or key has the name of a table that an index's function reads from a later schema. All writes then fail with 42501.

Promise (sql-schema.md): another role's DDL that hides a name in the bodies fails with 2BP01, as it does for a table, a sequence or a type.
Cause: FindNameWithNewHiddenObject gets no object id for an index from ResolveReference. --control gives the index another name.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE analyst; GRANT CREATE ON SCHEMA public TO PUBLIC;
        CREATE SCHEMA lending AUTHORIZATION lender; SET search_path = public, lending; SET ROLE lender;
        CREATE TABLE lending.rates AS SELECT 1 AS fee;
        CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM rates); END';
        CREATE TABLE debts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON debts (add_fee(id));
        SET ROLE analyst; CREATE TABLE reports (id int)""")
    print(try_sql(connection, f"CREATE INDEX {'report_ids' if IS_CONTROL else 'rates'} ON reports (id)"))
    check_equal("INSERT", try_sql(connect(), "INSERT INTO debts VALUES (2)"), 1)
exit_with_result()
