"""An open transaction on a replica reads the old definition of a view through a later role membership.

The cause is that of replica_applies_new_grant_to_old_definition.py. --control omits the change of the view.
"""
import sys

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

GRANT = "GRANT staff TO analyst;"
RESULTS_BY_CHANGE = {GRANT: [(4111,)]}
if "--control" not in sys.argv:
    RESULTS_BY_CHANGE[GRANT + "CREATE OR REPLACE VIEW report AS SELECT 0 AS number"] = "40001"

with open_group(27700, 2, ["memory_budget_mb=256"]) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica = group.connect(), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    commit_and_replicate("""CREATE USER analyst PASSWORD 'password'; CREATE ROLE staff;
        CREATE TABLE cards AS SELECT 4111 AS number; CREATE VIEW report AS TABLE cards; GRANT SELECT ON report TO staff""")
    analyst = psycopg2.connect(host="127.0.0.1", port=group.base_port + replica_index, dbname="tallydb",
                               user="analyst", password="password")
    analyst.autocommit = True
    execute_sql(analyst, "PREPARE read_report AS TABLE report")
    for change, expected in RESULTS_BY_CHANGE.items():
        execute_sql(analyst, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT before_query")
        commit_and_replicate(change)
        for query in ["TABLE report", "SET ROLE staff; TABLE report", "EXECUTE read_report",
                      "DECLARE numbers CURSOR FOR TABLE report; FETCH ALL FROM numbers"]:
            check_equal(f"{query} after {change}", try_sql(analyst, query), expected)
            execute_sql(analyst, "ROLLBACK TO before_query")
        execute_sql(analyst, "ROLLBACK")
        commit_and_replicate("REVOKE staff FROM analyst")
exit_with_result()
