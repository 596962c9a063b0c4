# flags: long
"""An autocommit READ COMMITTED query on a replica gets 40001 when a migration drops and recreates an object.

RefreshForStatement compares the statement's snapshot with the latest catalog, also for the queries of a
called function, and CheckAccessIsUnchanged treats the dropped object as changed access. Every committed
catalog permits the query. --control uses CREATE OR REPLACE without the DROP.
"""
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until

CREATE_VIEW = "CREATE OR REPLACE VIEW current_rates AS TABLE rates; GRANT SELECT ON current_rates TO analyst"
CREATE_FUNCTION = """CREATE OR REPLACE FUNCTION get_fee(id int) RETURNS int LANGUAGE sql SECURITY DEFINER
    STABLE AS 'SELECT rate FROM rates'"""
SETUP = f"""CREATE USER analyst PASSWORD 'password'; CREATE TABLE rates AS SELECT 2 AS rate;
    {CREATE_VIEW}; {CREATE_FUNCTION};
    CREATE FUNCTION get_rate(id int) RETURNS int LANGUAGE sql STABLE AS 'SELECT rate FROM current_rates'"""
CASES = [("get_rate", "DROP VIEW current_rates;", CREATE_VIEW),
         ("get_fee", "DROP FUNCTION get_fee;", CREATE_FUNCTION)]
REPORT = "SELECT sum({}(id)), count(pg_sleep(0.02)) FROM generate_series(1, 100) id"
ACTIVE_REPORT_QUERY = """SELECT 1 FROM pg_stat_activity WHERE usename = 'analyst' AND state = 'active'
    AND query_start < now() - interval '0.1 s'"""

with open_group(27700, 2) as group, ThreadPoolExecutor(1) as executor:
    replica_index = 1 - group.get_primary_index()
    primary, replica = group.connect(), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    commit_and_replicate(SETUP)
    analyst = psycopg2.connect(host="127.0.0.1", port=group.base_port + replica_index, dbname="tallydb",
                               user="analyst", password="password")
    analyst.autocommit = True
    for function_name, drop_statement, create_statement in CASES:
        report = executor.submit(try_sql, analyst, REPORT.format(function_name))
        if not wait_until(lambda: execute_sql(replica, ACTIVE_REPORT_QUERY), 5):
            raise RuntimeError(f"the report with function_name={function_name} is not in pg_stat_activity")
        commit_and_replicate(("" if "--control" in sys.argv else drop_statement) + create_statement)
        check_equal(f"report that calls {function_name}", report.result(), [(200, 100)])
exit_with_result()
