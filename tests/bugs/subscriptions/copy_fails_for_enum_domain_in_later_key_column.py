"""A PostgreSQL table of more than 10,000 rows has a primary key whose second column is a domain over an enum. Its initial copy fails with
"operator does not exist: public.entry_kind <= unknown", and disables the subscription, also after each ENABLE. Release 0.4.0 copies the table.

Promises: S155, S157 (an empty table with the source's key is copied in key ranges).
Cause: FormatRangeSource (src/sql/subscription/source_tables.cc) now compares every key column with a literal without a type, under an empty
search_path. PostgreSQL finds no operator for a domain over an enum, and likewise none for the type of an extension.
--control uses the enum without the domain.
"""
from reports_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, open_postgresql,
                             wait_until)

with open_postgresql() as source, open_group() as target:
    for server in (source, target):
        execute_sql(server, f"""CREATE TYPE kind AS ENUM ('debit', 'credit'); CREATE DOMAIN entry_kind AS kind NOT NULL;
                                CREATE TABLE entries (id int, kind {"kind" if IS_CONTROL else "entry_kind"}, PRIMARY KEY (id, kind))""")
    execute_sql(source, "INSERT INTO entries SELECT n, 'debit' FROM generate_series(1, 12000) n; CREATE PUBLICATION p FOR TABLE entries")
    execute_sql(target, f"CREATE SUBSCRIPTION s CONNECTION '{get_connection_string(source)}' PUBLICATION p")
    check_equal("state", wait_until(lambda: execute_sql(
        target, "SELECT state, error_message FROM tallydb_subscriptions WHERE state IN ('streaming', 'failed')")), [("streaming", None)])
    check_equal("row count", execute_sql(target, "SELECT count(*) FROM entries"), [(12000,)])
exit_with_result()
