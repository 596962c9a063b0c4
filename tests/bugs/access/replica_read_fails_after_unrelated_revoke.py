"""A report on a replica gets 40001 beside a migration that leaves all of its privileges unchanged.

Cause: revocation_count is per owner, so CheckDroppedObjectAccess counts every object, grantee and privilege.
--control omits the unrelated statement. Release 0.2.0 passes.
"""
import concurrent.futures
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until

CREATE_VIEW = "CREATE VIEW numbers AS SELECT number FROM cards; GRANT SELECT ON numbers TO analyst"
SETUP = f"""CREATE SCHEMA bank; GRANT USAGE ON SCHEMA bank TO analyst;
    CREATE TABLE cards AS SELECT 4111 AS number, 1 AS obsolete; GRANT SELECT (number, obsolete) ON cards TO analyst;
    CREATE TABLE fees (amount int); GRANT INSERT ON fees TO teller; CREATE POLICY positive ON fees USING (amount > 0);
    {CREATE_VIEW};
    CREATE FUNCTION run_report() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_sleep(3); RETURN (TABLE numbers); END'"""
RECREATE_VIEW, REVOKE = f"DROP VIEW numbers; {CREATE_VIEW}", "REVOKE INSERT ON fees FROM teller"
# Each case has the query, the migration and its unrelated statement.
CASES = [
    ("TABLE numbers", RECREATE_VIEW, REVOKE),
    ("TABLE numbers", RECREATE_VIEW, f"{REVOKE}; GRANT INSERT ON fees TO teller"),
    ("TABLE numbers", RECREATE_VIEW, "ALTER TABLE fees RENAME amount TO cents"),
    ("SELECT number FROM cards", "ALTER TABLE cards DROP obsolete", REVOKE)]

with open_group(27700, 2) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, reader = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement, unrelated_statement=""):
        execute_sql(primary, statement if "--control" in sys.argv else f"{statement}; {unrelated_statement}")
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    commit_and_replicate("CREATE ROLE analyst; CREATE ROLE teller; SET search_path = bank")
    execute_sql(reader, "SET ROLE analyst; SET search_path = bank")
    for query, migration, unrelated_statement in CASES:
        commit_and_replicate(SETUP)
        assert execute_sql(reader, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {query}") == [(4111,)]
        commit_and_replicate(migration, unrelated_statement)
        check_equal(f"{query} after {unrelated_statement}", try_sql(reader, query), [(4111,)])
        execute_sql(reader, "ROLLBACK")
        execute_sql(primary, "DROP SCHEMA bank CASCADE")
    commit_and_replicate(SETUP)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        report = pool.submit(try_sql, reader, "SELECT run_report()")
        assert wait_until(lambda: execute_sql(replica, """SELECT FROM pg_stat_activity WHERE state = 'active'
            AND query = 'SELECT run_report()' AND query_start < clock_timestamp() - interval '0.2 s'"""))
        commit_and_replicate(RECREATE_VIEW, REVOKE)
        check_equal("READ COMMITTED report", report.result(), [(4111,)])
exit_with_result()
