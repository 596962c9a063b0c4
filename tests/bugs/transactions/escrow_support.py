"""Shared check of the updates that release 0.2.0 documented as commutative."""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import open_server

INCREMENT = "UPDATE wallets SET balance = balance + 1 WHERE id = 1"


def make_schema(balance_type="numeric", policy_condition=None):
    schema = f"""CREATE TABLE wallets (id int PRIMARY KEY, balance {balance_type}, note text, document text)
        WITH (row_locking = 'escrow'); INSERT INTO wallets VALUES (1, 100);"""
    if policy_condition is not None:
        schema += f"""CREATE ROLE teller; GRANT ALL ON wallets TO teller; ALTER TABLE wallets ENABLE ROW LEVEL SECURITY;
            CREATE POLICY visible ON wallets USING ({policy_condition}); SET ROLE teller;"""
    return schema


def check_concurrent_update(schema, statement, prepared_statement=INCREMENT, expected=1):
    """Exits with 1 unless the row count or SQLSTATE of statement beside prepared_statement is expected."""
    with open_server(21000, node_count=1) as connect:
        connection = connect()
        execute_sql(connection, f"{schema}; SET lock_timeout = '50ms'")
        execute_sql(connection, f"BEGIN; {prepared_statement}; PREPARE TRANSACTION 'holder'")
        check_equal(f"{statement} beside {prepared_statement}", try_sql(connection, statement), expected)
    exit_with_result()
