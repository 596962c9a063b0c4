# flags: open
"""A PostgreSQL database has `default_transaction_isolation = serializable`, on which its application relies. `migrate start` neither
copies nor mentions the settings of a database, and `cutover` exits with 0. The same two withdrawals, of which PostgreSQL aborts
one, then both commit and overdraw the customer. `ALTER DATABASE ... SET TimeZone` and `search_path` are lost likewise.

Promise: O123 (`migrate` moves a live database), O124 (`start` copies the schema), O125 (it lists what it refuses).
Cause: CopySchema (src/cli/migration_start.cc) runs pg_dump without --create, which omits pg_db_role_setting, and no step compares
the settings of the two sides.
--control sets the isolation level on the target by hand.
"""
import psycopg

from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

SETTING = "default_transaction_isolation"


def withdraw_from_both_accounts(database):
    """Returns the customer's total after two concurrent withdrawals that each check it."""
    database.execute_sql("UPDATE accounts SET balance = 50")
    with database.connect() as first, database.connect() as second:
        for connection in (first, second):
            connection.execute("BEGIN")
            assert connection.execute("SELECT sum(balance) FROM accounts").fetchone()[0] >= 100
        for account_id, connection in enumerate((first, second)):
            try:
                connection.execute(f"UPDATE accounts SET balance = balance - 100 WHERE id = {account_id}; COMMIT")
            except psycopg.errors.SerializationFailure:
                connection.execute("ROLLBACK")
    return database.execute_sql("SELECT sum(balance) FROM accounts")[0][0]


with open_postgresql() as server, open_group() as target:
    source = server.create_database("wallets")
    source.execute_sql(f"ALTER DATABASE wallets SET {SETTING} = serializable; "
                       "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (0, 50), (1, 50)")
    assert withdraw_from_both_accounts(source) == 0
    if IS_CONTROL:
        target.execute_sql(f"ALTER DATABASE tallydb SET {SETTING} = serializable")
    for step in ("start", "cutover"):
        result = try_migrate(step, source, target)
        if result.returncode != 0:
            assert SETTING in result.stderr, result.stderr
            exit_with_result()
    check_equal("total after the two withdrawals on the target", withdraw_from_both_accounts(target), 0)
exit_with_result()
