"""Both sides add a NOT VALID constraint to a domain, which an old value of 16 KB violates. The source updates another column of that row, and
omits the unchanged value. The subscription is disabled with 23514, although the same UPDATE succeeds on the subscriber.
Release 0.4.0 and a PostgreSQL 18 subscriber apply the update.

Promise: S155; in the manual, each change runs as an UPDATE of the table's owner.
Cause: TableApplier::CompiledTable::WriteRow (src/sql/session/apply/table_applier.cc) assigns the stored value to each omitted column,
and AnalyzeRowWrite checks the domain of every assignment.
--control adds a constraint that the value satisfies.
"""
from reports_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, open_postgresql,
                             wait_until)


def wait_for_apply():
    [(lsn,)] = execute_sql(source, "SELECT pg_current_wal_flush_lsn()::text")
    return wait_until(lambda: execute_sql(target, f"""SELECT state, error_message FROM tallydb_subscriptions
                                                      WHERE state = 'failed' OR state = 'streaming' AND applied_lsn >= '{lsn}'"""))


with open_postgresql() as source, open_group() as target:
    for server in (source, target):
        execute_sql(server, "CREATE DOMAIN note AS text; CREATE TABLE payments (id int PRIMARY KEY, amount int, note note)")
    execute_sql(source, """INSERT INTO payments SELECT 1, 10, string_agg(md5(n::text), '') FROM generate_series(1, 500) n;
                           CREATE PUBLICATION p FOR TABLE payments""")
    execute_sql(target, f"CREATE SUBSCRIPTION s CONNECTION '{get_connection_string(source)}' PUBLICATION p")
    assert wait_for_apply() == [("streaming", None)]
    for server in (target, source):
        execute_sql(server, f"ALTER DOMAIN note ADD CHECK (length(VALUE) < {100000 if IS_CONTROL else 1000}) NOT VALID")
        execute_sql(server, "UPDATE payments SET amount = 20")
    check_equal("state", wait_for_apply(), [("streaming", None)])
exit_with_result()
