"""Further forms of documented_commutative_update_locks_exclusively, and the checks that each must keep.

Each case prepares one update, and compares the result of a second one beside it.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import open_server

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, owner_id int) PARTITION BY LIST (id);
    CREATE TABLE owners (id int PRIMARY KEY);
    CREATE TABLE bounded PARTITION OF accounts (CHECK (balance >= 0)) FOR VALUES IN (1) WITH (row_locking = 'escrow');
    CREATE TABLE exclusive PARTITION OF accounts (FOREIGN KEY (owner_id) REFERENCES owners) FOR VALUES IN (2);
    CREATE TABLE indexed PARTITION OF accounts FOR VALUES IN (3) WITH (row_locking = 'escrow');
    CREATE INDEX ON indexed (balance);
    INSERT INTO accounts VALUES (1, 100, 7), (2, 100, NULL), (3, 100, NULL);

    CREATE TABLE wallets (id int PRIMARY KEY, balance numeric, use_count int, is_open bool) WITH (row_locking = 'escrow');
    CREATE VIEW funded AS SELECT * FROM wallets WHERE balance >= 0 WITH CHECK OPTION;
    CREATE VIEW even AS SELECT * FROM wallets WHERE mod(balance, 2) = 0 WITH CHECK OPTION;
    CREATE VIEW opened WITH (security_barrier) AS SELECT * FROM wallets WHERE is_open;
    CREATE ROLE teller;
    GRANT ALL ON wallets TO teller;
    ALTER TABLE wallets ENABLE ROW LEVEL SECURITY;
    CREATE POLICY open_only ON wallets USING (is_open) WITH CHECK (balance >= 0 AND use_count < 5);
    INSERT INTO wallets VALUES (1, 100, 0, true), (2, 100, 0, false);
    SET lock_timeout = '50ms'"""
TELLER = "SET LOCAL ROLE teller; "
LOCK_TIMEOUT = "55P03"


def make_update(table, terms, row_id=1):
    return f"UPDATE {table} SET balance = balance {terms} WHERE id = {row_id}"


def make_upsert(table, delta, row_id=1):
    return f"INSERT INTO {table} AS t VALUES ({row_id}, 0, 0) ON CONFLICT (id) DO UPDATE SET balance = t.balance + {delta}"


# The prepared statement, the second statement, and its row count or SQLSTATE.
CASES = [
    (make_update("accounts", "- 60"), make_update("bounded", "- 40"), 1),
    (make_update("accounts", "- 60"), make_update("accounts", "- 41"), LOCK_TIMEOUT),
    (make_update("accounts", "- 60"), make_update("accounts", "- 101"), "23514"),
    (make_update("accounts", "+ 1"), f"{make_update('accounts', '+ 1')}; {make_update('accounts', '+ 1')}", 1),
    (make_upsert("accounts", -60), make_upsert("accounts", -40), 1),
    (make_upsert("accounts", -60), make_upsert("accounts", -41), LOCK_TIMEOUT),
    (make_update("accounts", "+ 1", 2), make_update("accounts", "+ 1", 2), LOCK_TIMEOUT),
    (make_update("accounts", "+ 1", 3), make_upsert("accounts", 1, 3), LOCK_TIMEOUT),
    (make_update("accounts", "+ 1"), "UPDATE accounts SET balance = balance + 1", 3),
    (make_update("accounts", "- 50 - 10"), make_update("accounts", "- 30 - 11"), LOCK_TIMEOUT),
    (make_update("accounts", "+ 1"), make_update("accounts", "+ 2147483546 - 2147483546"), 1),
    (make_update("accounts", "+ 1"), make_update("accounts", "+ 2147483547 - 2147483547"), LOCK_TIMEOUT),
    (make_update("accounts", "+ 1"), make_update("accounts", "+ 2147483548 - 2147483548"), "22003"),
    (make_update("wallets", "- 60"), make_update("wallets", "- 1") + " AND balance - 30 - 10 >= 0", 1),
    (make_update("wallets", "- 60"), make_update("wallets", "- 1") + " AND balance - 30 - 11 >= 0", LOCK_TIMEOUT),
    (make_update("funded", "- 60"), make_update("funded", "- 40"), 1),
    (make_update("funded", "- 60"), make_update("wallets", "- 41"), LOCK_TIMEOUT),
    (make_update("wallets", "- 60"), make_update("funded", "- 41"), LOCK_TIMEOUT),
    (make_update("funded", "- 60"), make_update("funded", "- 101"), "44000"),
    (make_update("wallets", "+ 1"), make_update("even", "+ 2"), LOCK_TIMEOUT),
    (make_update("wallets", "+ 1"), make_update("wallets", "+ round(1, 36)"), 1),
    (make_update("wallets", "+ 1"), make_update("wallets", "+ round(1, 255)"), 1),
    (make_update("wallets", "+ 1"), make_update("wallets", "+ round(1, 256)"), LOCK_TIMEOUT),
    (make_update("opened", "+ 1"), make_update("opened", "+ 1"), 1),
    ("DELETE FROM wallets WHERE id = 2", make_update("opened", "+ 1", 2), 0),
    ("DELETE FROM wallets WHERE id = 2", TELLER + make_update("wallets", "+ 1", 2), 0),
    (make_update("wallets", "- 60"), TELLER + make_update("wallets", "- 40"), 1),
    (make_update("wallets", "- 60"), TELLER + make_update("wallets", "- 41"), LOCK_TIMEOUT),
    (make_update("wallets", "- 60"), TELLER + make_update("wallets", "- 101"), "42501"),
    (make_update("wallets", "- 60"), TELLER + make_upsert("wallets", -1, 2).replace("0, 0)", "0, 0, true)"), "42501"),
    (make_update("wallets", "- 60"), TELLER + make_upsert("wallets", -1).replace("0, 0)", "0, 0, true)"), 1),
    ("UPDATE wallets SET use_count = use_count + 5", TELLER + make_update("wallets", "+ 1"), LOCK_TIMEOUT),
    (TELLER + make_update("wallets", "+ 1"), make_update("wallets", "+ 1, is_open = false"), LOCK_TIMEOUT),
]

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, SCHEMA)
    for case_index, (prepared_statement, statement, expected) in enumerate(CASES):
        execute_sql(connection, f"BEGIN; {prepared_statement}; PREPARE TRANSACTION '{case_index}'")
        check_equal(f"{statement} beside {prepared_statement}", try_sql(connection, f"BEGIN; {statement}"), expected)
        execute_sql(connection, "ROLLBACK")
        execute_sql(connection, f"ROLLBACK PREPARED '{case_index}'")
    execute_sql(connection, """BEGIN; UPDATE wallets SET balance = 2 + (balance - 0.250) - 0.5;
        UPDATE accounts SET balance = balance - 10 - 1; PREPARE TRANSACTION 'sums'""")
    execute_sql(connection, "COMMIT PREPARED 'sums'")
    check_equal("numeric sums", execute_sql(connection, "SELECT balance::text FROM wallets"), [("101.250",)] * 2)
    check_equal("integer sums", execute_sql(connection, "SELECT count(*) FROM accounts WHERE balance = 89"), [(3,)])
exit_with_result()
