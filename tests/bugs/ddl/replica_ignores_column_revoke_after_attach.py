# flags: open
"""An open transaction on a replica still reads a column after REVOKE, if ATTACH PARTITION has renumbered that column.

Promise: S28 (a change of privileges applies to open sessions at their next statement, also on a replica).
Cause: catalog/dropped_objects.cc, CollectDroppedObjects, and catalog/latest_access.cc, GetLastColumnGrants, match the
columns of two definitions by index. RenumberColumns moves the column, and puts a dropped column of the parent at its
old index. The attachment therefore records it as dropped, with its grants of that time, and no later REVOKE reaches it.
--control omits the dropped column of the partitioned table, so the attachment renumbers nothing.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

LEGACY_COLUMN = "" if "--control" in sys.argv else "legacy text,"
QUERY = "SELECT card_number FROM old_charges"

with open_group(27700, 2) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, analyst = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    commit_and_replicate(f"""
        CREATE TABLE charges (id int, day int, {LEGACY_COLUMN} card_number int) PARTITION BY LIST (day);
        ALTER TABLE charges DROP IF EXISTS legacy;
        CREATE TABLE old_charges (LIKE charges); INSERT INTO old_charges VALUES (1, 1, 4111);
        CREATE ROLE analyst; GRANT SELECT (id, day, card_number) ON old_charges TO analyst""")
    execute_sql(analyst, "SET ROLE analyst")
    assert try_sql(analyst, QUERY) == [(4111,)]
    execute_sql(analyst, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    commit_and_replicate("ALTER TABLE charges ATTACH PARTITION old_charges FOR VALUES IN (1)")
    commit_and_replicate("REVOKE SELECT (card_number) ON old_charges FROM analyst")
    result = try_sql(analyst, QUERY)
    check_equal(f"{QUERY} after REVOKE: result={result} contains card_number", "4111" in str(result), False)
exit_with_result()
