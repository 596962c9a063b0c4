"""An EXPLAIN commits the credit of a STABLE transfer function that then raises an error.

Trigger: an index bound casts a computed value to an array of a domain whose constraint calls the function.
Cause: RunsNoStatement (src/sql/analyzer/properties.cc) does not know that enforce_element_domains runs
routines, so the estimator evaluates the bound and discards its error. RecordFailedCall covers only an error
that leaves a volatile routine. Release 0.2.0 refuses the cast. --control casts to the domain itself.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv

with open_database(28460) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts VALUES (1, 100), (2, 100);
        CREATE FUNCTION add_amount(int, int) RETURNS int LANGUAGE sql
            AS 'UPDATE accounts SET balance = balance + $2 WHERE id = $1 RETURNING balance';
        CREATE FUNCTION transfer_amount(amount int) RETURNS boolean STABLE LANGUAGE plpgsql AS $$ BEGIN
            PERFORM add_amount(1, amount);
            IF add_amount(2, 0) < amount THEN RAISE 'insufficient funds for amount=%', amount; END IF;
            RETURN add_amount(2, -amount) >= 0; END $$;
        CREATE DOMAIN checked_amount AS int CHECK (transfer_amount(VALUE));
        CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE);
        INSERT INTO items SELECT n, n FROM generate_series(1, 5000) n;
        ANALYZE items""")
    bound = "1000::checked_amount" if IS_CONTROL else "cardinality('{1000}'::text::checked_amount[])"
    try_sql(connection, f"EXPLAIN SELECT 1 FROM items WHERE id > {bound}")
    check_equal("total", execute_sql(connection, "SELECT sum(balance) FROM accounts"), [(200,)])
exit_with_result()
