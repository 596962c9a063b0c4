"""The checks that a reservation must keep on a domain, under a guarded bound and under a policy with a subquery.

Each case prepares one statement, and compares the result of a second one beside it.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import open_server, start_statement

SCHEMA = """
    CREATE DOMAIN amount AS numeric(12, 2) NOT NULL CHECK (VALUE >= 0) CHECK (VALUE <> 'NaN');
    CREATE DOMAIN capped AS amount CHECK (VALUE IS NOT NULL AND VALUE - 50 BETWEEN -50 AND 150);
    CREATE DOMAIN counter AS int CHECK (VALUE < 200.5);
    CREATE DOMAIN even AS bigint CHECK (VALUE % 2 = 0);
    CREATE DOMAIN sampled AS bigint CHECK (random() < 2);
    CREATE DOMAIN plain AS bigint;
    CREATE TABLE accounts (id int PRIMARY KEY, amount amount, capped capped, counter counter, even even,
                           sampled sampled, plain plain CHECK (plain > -1000)) PARTITION BY LIST (id);
    CREATE TABLE own PARTITION OF accounts DEFAULT WITH (row_locking = 'escrow');
    INSERT INTO accounts VALUES (1, 100, 100, 100, 100, 100, 100);
    CREATE FUNCTION debit(delta amount, fee capped) RETURNS void LANGUAGE plpgsql
        AS 'BEGIN UPDATE own SET capped = capped - delta - fee WHERE id = 1; END';
    PREPARE debit(amount) AS UPDATE own SET amount = amount - $1 WHERE id = 1;
    PREPARE untyped_debit AS UPDATE own SET amount = amount - $1 WHERE id = $2;

    CREATE ROLE teller;
    CREATE TABLE members (tenant int, role_name text);
    INSERT INTO members VALUES (1, 'teller'), (2, 'other');
    CREATE TABLE wallets (id int PRIMARY KEY, balance int, tenant int) WITH (row_locking = 'escrow');
    INSERT INTO wallets VALUES (1, 100, 1), (2, -2147483648, 2);
    CREATE VIEW guarded WITH (security_barrier) AS SELECT * FROM wallets WHERE tenant IN (SELECT 1);
    GRANT ALL ON wallets, members TO teller;
    ALTER TABLE wallets ENABLE ROW LEVEL SECURITY;
    CREATE POLICY member ON wallets USING (true);
    SET lock_timeout = '50ms'"""
TELLER = "SET LOCAL ROLE teller; "
LOCK_TIMEOUT = "55P03"
POLICIES = ["tenant = 1 AND id > 0",
            "tenant IN (SELECT tenant FROM members WHERE role_name = current_user)",
            "EXISTS (SELECT FROM members m WHERE m.tenant = wallets.tenant AND role_name = current_user)"]
# These depend on the incremented column, or have a side effect.
EXCLUSIVE_POLICIES = ["EXISTS (SELECT FROM members m WHERE m.tenant <= wallets.balance)",
                      "tenant IN (SELECT tenant FROM members WHERE random() < 2)"]


def make_update(column, terms, table="own"):
    return f"UPDATE {table} SET {column} = {column} {terms} WHERE id = 1"


def make_debit(amount, row_id=1, table="wallets"):
    return f"UPDATE {table} SET balance = balance - {amount} WHERE id = {row_id} AND balance - {amount} >= 0"


def make_upsert(delta, row_id):
    return (f"INSERT INTO wallets VALUES ({row_id}, 0, 1) "
            f"ON CONFLICT (id) DO UPDATE SET balance = wallets.balance + {delta}")


# The prepared statement, the second statement, and its row count or SQLSTATE.
DOMAIN_CASES = [
    (make_update(column, f"{sign} 60", table), make_update(column, f"{sign} {amount}{other_terms}", table), expected)
    for column, sign in [("amount", "-"), ("capped", "-"), ("capped", "+"), ("counter", "+")]
    for table, other_terms in [("own", ""), ("accounts", " + 1 - 1::counter")]
    for amount, expected in [(40, 1), (41, LOCK_TIMEOUT), (101, "23514")]
] + [
    (make_update("amount", "+ 1"), make_update("amount", "+ 0.01::amount") + " AND amount >= 100", 1),
    (make_update("amount", "+ 1"), make_update("amount", "+ 0.001"), LOCK_TIMEOUT),
    (make_update("amount", "+ 1"), make_update("amount", "+ 9999999999"), "22003"),
    (make_update("even", "+ 2"), make_update("even", "+ 2"), LOCK_TIMEOUT),
    (make_update("sampled", "+ 2"), make_update("sampled", "+ 2"), LOCK_TIMEOUT),
    (make_update("plain", "- 1000"), make_update("plain", "- 99"), 1),
    (make_update("plain", "- 1000"), make_update("plain", "- 100"), LOCK_TIMEOUT),
    (make_update("plain", "- 60"), "ALTER DOMAIN plain ADD CHECK (VALUE >= 50)", LOCK_TIMEOUT),
    (make_update("amount", "- 60"), "ALTER DOMAIN amount DROP CONSTRAINT amount_check; " + make_update("amount", "- 41"),
     LOCK_TIMEOUT),
] + [
    (statement.format(60), statement.format(amount), expected)
    for statement in ["EXECUTE debit({})", "EXECUTE untyped_debit({}, 1)",
                      "DO 'BEGIN PERFORM debit({}, 0); END'; " + make_update("plain", "+ 1"),
                      "INSERT INTO own AS t VALUES (1, {}, 0) "
                      "ON CONFLICT (id) DO UPDATE SET amount = t.amount - excluded.amount"]
    for amount, expected in [(40, 1), (41, LOCK_TIMEOUT), (101, "23514")]
] + [
    (make_update("plain", "- 60"),
     "ALTER DOMAIN plain ADD CHECK (VALUE >= 0) NOT VALID; " + make_update("plain", f"- {amount}"), expected)
    for amount, expected in [(40, 1), (41, LOCK_TIMEOUT), (101, "23514")]
]
POLICY_CASES = [
    (TELLER + make_debit(60), TELLER + make_debit(40), 1),
    (TELLER + make_debit(60), TELLER + make_debit(41), LOCK_TIMEOUT),
    (TELLER + make_debit(60), TELLER + make_debit(101), 0),
    (TELLER + make_debit(60), make_update("balance", "- 41", "wallets"), LOCK_TIMEOUT),
    (TELLER + make_debit(60), make_update("balance", "+ 1, tenant = 2", "wallets"), LOCK_TIMEOUT),
    (TELLER + make_debit(60), TELLER + make_upsert(1, 1), 1),
    (make_debit(60, table="guarded"), make_debit(40, table="guarded"), 1),
    (make_debit(60, table="guarded"), make_debit(41, table="guarded"), LOCK_TIMEOUT),
    # The bound would overflow on the hidden row.
    (make_upsert(1, 2), TELLER + make_debit(1, 2), 0),
    (make_upsert(1, 2), make_debit(1, 2, "guarded"), 0),
    (make_upsert(1, 2), TELLER + make_upsert(-5, 2), "42501"),
]


def check_cases(cases, description):
    for prepared_statement, statement, expected in cases:
        gid = next(gids)
        execute_sql(connection, f"BEGIN; {prepared_statement}; RESET ROLE; PREPARE TRANSACTION '{gid}'")
        check_equal(f"{description}: {statement} beside {prepared_statement}",
                    try_sql(connection, f"BEGIN; {statement}"), expected)
        execute_sql(connection, "ROLLBACK")
        execute_sql(connection, f"ROLLBACK PREPARED '{gid}'")


with open_server(21000, node_count=1) as connect:
    connection, gids = connect(), iter(range(1000))
    execute_sql(connection, SCHEMA)
    check_cases(DOMAIN_CASES, "domain")
    for policy in POLICIES + EXCLUSIVE_POLICIES:
        execute_sql(connection, f"ALTER POLICY member ON wallets USING ({policy})")
        check_cases(POLICY_CASES if policy in POLICIES else [(make_debit(1), TELLER + make_debit(1), LOCK_TIMEOUT)], policy)
    execute_sql(connection, f"BEGIN; {make_update('plain', '- 60')}; PREPARE TRANSACTION 'debit'")
    execute_sql(connection, "COMMIT PREPARED 'debit'")
    check_equal("a constraint that the committed debit violates",
                try_sql(connection, "ALTER DOMAIN plain ADD CHECK (VALUE >= 50)"), "23514")

    # The row becomes hidden while the debit waits, and its new balance would overflow the bound.
    execute_sql(connection, f"ALTER POLICY member ON wallets USING ({POLICIES[2]})")
    execute_sql(connection, "BEGIN; UPDATE wallets SET tenant = 2, balance = -2147483648 WHERE id = 1")
    debit = start_statement(connect(), TELLER + make_debit(1), delay_seconds=0.5)
    execute_sql(connection, "COMMIT")
    check_equal("debit of a row that has become hidden", debit.result(), 0)
exit_with_result()
