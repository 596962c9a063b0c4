"""An open transaction on a replica reads a column with the grants of another one, after ATTACH PARTITION has moved that to its index.

Promise: column privileges apply on a replica. Cause: catalog/latest_access.cc matched the columns of two definitions by index.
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

    commit_and_replicate("CREATE ROLE analyst")
    execute_sql(analyst, "SET ROLE analyst")
    for table, rewrite in [("charges", ""), ("refunds", "TRUNCATE refunds")]:
        commit_and_replicate(f"""
            CREATE TABLE old_{table} (day int, {LEGACY_COLUMN} card_number int, amount int); ALTER TABLE old_{table} DROP IF EXISTS legacy;
            CREATE TABLE {table} (LIKE old_{table}) PARTITION BY LIST (day);
            INSERT INTO old_{table} VALUES (1, 4111, 5); GRANT SELECT (card_number) ON old_{table} TO analyst""")
        execute_sql(analyst, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        commit_and_replicate(f"ALTER TABLE {table} ATTACH PARTITION old_{table} FOR VALUES IN (1); {rewrite}")
        commit_and_replicate(f"REVOKE SELECT (card_number) ON old_{table} FROM analyst; GRANT SELECT (amount) ON old_{table} TO analyst")
        result = try_sql(analyst, f"SELECT card_number FROM old_{table}")
        check_equal(f"result={result} of old_{table} is a refusal", result in ("42501", "40001"), True)
        execute_sql(analyst, "ROLLBACK")
exit_with_result()
