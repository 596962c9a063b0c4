"""A function that takes the row of an unrelated table makes a qualified parameter fail with 0A000, which can stop the writes of a table.

Promise (upgrading.md, sql.md): a function that works on 0.4.0 and on PostgreSQL keeps working.
Cause: since 38b9dc90, AnalyzeColumnOrRow calls RefuseFieldNotation, which ignores the row type of the relation. It does so in PL/pgSQL too, where
PostgreSQL never prefers the call. --control omits the function amount, and --postgresql runs on PostgreSQL.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

STATEMENTS = ["SELECT deposit(5)", "SELECT fee(5)", "INSERT INTO debts VALUES (2)"]

with start_server() as node:
    lender = node.connect_as_new_role("lender")
    execute_checked(node.connect(), "GRANT CREATE ON SCHEMA public TO PUBLIC")
    execute_checked(lender, """CREATE TABLE deposit AS SELECT 0 AS total;
        CREATE FUNCTION deposit(amount int) RETURNS int LANGUAGE sql AS 'UPDATE deposit SET total = total + deposit.amount RETURNING total';
        CREATE TABLE fee AS SELECT 2 AS rate;
        CREATE FUNCTION fee(amount int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT fee.amount * rate FROM fee); END';
        CREATE TABLE debts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON debts (fee(id))""")
    if not IS_CONTROL:
        execute_checked(lender, "CREATE TABLE invoices (id int); CREATE FUNCTION amount(invoices) RETURNS int LANGUAGE sql AS 'SELECT 1'")
    session = node.connect("lender")
    failures = [f"{statement}: {result}" for statement in STATEMENTS if (result := session.execute(statement)).sqlstate]
exit_with_failures(failures)
