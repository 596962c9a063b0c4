"""An UPDATE of an escrow table discards the error of a STABLE function, and commits the writes that preceded the error (C3, S50).

Cause: EscrowWriter::TryEvaluate (src/sql/executor/writes/escrow_writer.cc) discards the Status without a rollback. The ordinary update then
calls the function again, which sees half of the first call. --control uses row_locking = 'exclusive'.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from followup_support import IS_CONTROL

with open_group(15600, 1) as group:
    connection = group.connect()
    execute_sql(connection, f"""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));
        CREATE TABLE fees (id int PRIMARY KEY, total int CHECK (total >= 0)) WITH (row_locking = '{'exclusive' if IS_CONTROL else 'escrow'}');
        INSERT INTO accounts VALUES (1, 100), (2, 100);
        INSERT INTO fees VALUES (1, 0);
        CREATE FUNCTION refill_account() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            UPDATE accounts SET balance = balance + 1000 WHERE id = 1 AND balance < 500;
            IF FOUND THEN UPDATE accounts SET balance = balance - 1000 WHERE id = 2; END IF; END $$;
        CREATE FUNCTION get_fee() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM refill_account(); RETURN 1; END $$""")
    result = try_sql(connection, "UPDATE fees SET total = total + get_fee() WHERE id = 1")
    check_equal(f"sum of balances (result={result})", execute_sql(connection, "SELECT sum(balance) FROM accounts"), [(200,)])
exit_with_result()
