"""A drop restores the access that a change to the invoker's privileges had removed from a replica's open transaction.

Cause: the latest catalog has no trace of the change. --control omits the drop.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

SETUP = """CREATE ROLE analyst; CREATE TABLE cards AS SELECT 4111 AS number;
    CREATE VIEW numbers AS TABLE cards; GRANT SELECT ON numbers TO analyst;
    CREATE FUNCTION get_number() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM cards'"""
CASES = [("TABLE numbers", "VIEW numbers", "SET (security_invoker = true)"),
         ("SELECT get_number()", "FUNCTION get_number", "SECURITY INVOKER")]

with open_group(27700, 2) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, reader = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    commit_and_replicate(SETUP)
    for query, target, option in CASES:
        assert execute_sql(reader, f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL ROLE analyst; {query}") == [(4111,)]
        commit_and_replicate(f"ALTER {target} {option}")
        if "--control" not in sys.argv:
            commit_and_replicate(f"DROP {target}")
        check_equal(f"{query} after {option}", try_sql(reader, query), "40001")
        execute_sql(reader, "ROLLBACK")
exit_with_result()
