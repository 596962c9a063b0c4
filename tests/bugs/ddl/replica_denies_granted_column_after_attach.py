"""After ATTACH PARTITION has renumbered a table, an open transaction on a replica gets 42501 for a column whose grant never changed.

A driver does not retry that error, and the denial is false. Release 0.4.0 returns the row here.

Promises: S1 and S28 (column privileges apply as in PostgreSQL, also on a replica).
Cause: catalog/latest_access.cc, GetLastColumnGrants returns no grants for any column if HasRenumberedColumns, although the two
row layouts map each column through its stored position.
--control omits the dropped column, so the attachment renumbers nothing.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

LEGACY_COLUMN = "" if "--control" in sys.argv else "legacy text,"

with open_group(27700, 2) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, analyst = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        execute_sql(replica, "SELECT tallydb_wait_for_index(%s)", execute_sql(primary, "SELECT tallydb_last_commit_index()")[0])

    commit_and_replicate(f"""
        CREATE ROLE analyst;
        CREATE TABLE old_charges (day int, amount int, {LEGACY_COLUMN} card_number int); ALTER TABLE old_charges DROP IF EXISTS legacy;
        CREATE TABLE charges (LIKE old_charges) PARTITION BY LIST (day);
        INSERT INTO old_charges VALUES (1, 5, 4111); GRANT SELECT (amount) ON old_charges TO analyst""")
    execute_sql(analyst, "SET ROLE analyst; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT amount FROM old_charges")
    commit_and_replicate("ALTER TABLE charges ATTACH PARTITION old_charges FOR VALUES IN (1)")
    result = try_sql(analyst, "SELECT amount FROM old_charges")
    check_equal(f"result={result} is the row or a serialization failure", result in ([(5,)], "40001"), True)
exit_with_result()
