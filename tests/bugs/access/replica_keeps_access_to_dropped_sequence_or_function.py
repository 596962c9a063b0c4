"""An open transaction on a replica uses a sequence or function that was revoked and then dropped.

Cause: ApplyLatestAccess keeps the snapshot's grants of a dropped object. --control omits the drop.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

SETUP = """CREATE ROLE analyst; CREATE SCHEMA bank; GRANT USAGE ON SCHEMA bank TO analyst;
    CREATE SEQUENCE bank.numbers START 4111; GRANT SELECT ON bank.numbers TO PUBLIC;
    CREATE FUNCTION bank.get_number() RETURNS int LANGUAGE sql AS 'SELECT 4111';
    CREATE PROCEDURE bank.read_number(OUT number int) LANGUAGE sql AS 'SELECT 4111'"""
CHANGES_BY_QUERY = {
    query: f"REVOKE ALL ON {target} FROM PUBLIC;" + ("" if "--control" in sys.argv else f"DROP {target}")
    for query, target in [("SELECT last_value FROM bank.numbers", "SEQUENCE bank.numbers"),
                          ("SELECT bank.get_number()", "FUNCTION bank.get_number"),
                          ("CALL bank.read_number(NULL)", "PROCEDURE bank.read_number")]}

with open_group(27700, 2) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, analyst = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    for query, change in CHANGES_BY_QUERY.items():
        commit_and_replicate(SETUP)
        execute_sql(analyst, "SET ROLE analyst")
        assert try_sql(analyst, query) == [(4111,)]
        execute_sql(analyst, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        commit_and_replicate(change)
        result = try_sql(analyst, query)
        check_equal(f"{query}: result={result} contains 4111", "4111" in str(result), False)
        execute_sql(analyst, "ROLLBACK; RESET ROLE")
        execute_sql(primary, "DROP SCHEMA bank CASCADE; DROP ROLE analyst")
exit_with_result()
