"""Both sides have a table whose primary key is (tenant, a stored generated column). The source, PostgreSQL 15 or another group, deletes one row.
The subscription deletes the first row of that tenant instead, keeps the deleted row, and stays in the state `streaming` without an error.
A PostgreSQL 18 subscriber deletes neither row, and a PostgreSQL 18 source refuses the DELETE. Release 0.4.0 has the same bug.

Promises: S155 (the subscription applies the source's transactions), S158 (a change that it cannot apply disables it).
Cause: a Relation message omits generated columns, so only `tenant` has the key flag. TableApplier::CompiledTable::CheckIdentityIsUsable
(src/sql/session/apply/table_applier.cc) accepts every identity that is not empty, and RowFinder::FindKey returns the first match.
--control puts the plain column into the key.
"""
from reports_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, open_postgresql,
                             try_sql, wait_until)

TABLE = f"""CREATE TABLE wallets (tenant int, email text, balance int, email_key text GENERATED ALWAYS AS (lower(email)) STORED,
                                  PRIMARY KEY (tenant, {"email" if IS_CONTROL else "email_key"}))"""
QUERY = "SELECT email, balance FROM wallets ORDER BY email"


def wait_for_apply():
    [(lsn,)] = execute_sql(source, "SELECT pg_current_wal_flush_lsn()::text")
    return wait_until(lambda: execute_sql(target, f"""SELECT state, error_message FROM tallydb_subscriptions
                                                      WHERE state = 'failed' OR state = 'streaming' AND applied_lsn >= '{lsn}'"""))[0]


for open_source in (open_postgresql, open_group):
    with open_source() as source, open_group() as target:
        execute_sql(target, TABLE)
        execute_sql(source, f"{TABLE}; INSERT INTO wallets VALUES (1, 'Ann', 500), (1, 'Bob', 0); CREATE PUBLICATION p FOR TABLE wallets")
        print(try_sql(target, f"CREATE SUBSCRIPTION s CONNECTION '{get_connection_string(source)}' PUBLICATION p"))
        if not execute_sql(target, "SELECT 1 FROM pg_subscription") or wait_for_apply()[0] == "failed":
            continue
        print(try_sql(source, "DELETE FROM wallets WHERE email = 'Bob'"))
        state, error_message = wait_for_apply()
        print(f"{state=} {error_message=}")
        check_equal(f"rows after {open_source.__name__}", execute_sql(target, QUERY),
                    [("Ann", 500), ("Bob", 0)] if state == "failed" else execute_sql(source, QUERY))
exit_with_result()
