"""An open replica transaction gets 42501 after a migration recreates a view and changes its table's owner.

Every committed catalog permits the read. Cause: ApplyLatestAccess (src/sql/catalog/latest_access.cc) combines
the dropped view's previous owner with the table's new owner. Release 0.2.0 passes.
--control begins the transaction after the migration.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

CREATE_VIEW = """CREATE VIEW report AS TABLE rates; GRANT SELECT ON report TO analyst;
    ALTER VIEW report OWNER TO {0}; ALTER TABLE rates OWNER TO {0}"""

with open_group(27700, 2) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, analyst = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    commit_and_replicate("""CREATE ROLE analyst; CREATE ROLE old_owner; CREATE ROLE new_owner;
        CREATE TABLE rates AS SELECT 2 AS rate;""" + CREATE_VIEW.format("old_owner"))
    execute_sql(analyst, "SET ROLE analyst")
    if "--control" not in sys.argv:
        execute_sql(analyst, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    commit_and_replicate("DROP VIEW report;" + CREATE_VIEW.format("new_owner"))
    result = try_sql(analyst, "TABLE report")
    check_equal(f"result={result} is the row or 40001", result in ([(2,)], "40001"), True)
exit_with_result()
