"""Restores the dump of views that release 0.3.0 has created."""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes
from upgraded_dump_support import run_client

SCHEMA = """
    CREATE DOMAIN account_id AS bigint;
    CREATE TABLE accounts (id account_id PRIMARY KEY, code varchar(10), name text);
    CREATE TABLE merchants (code varchar(10) PRIMARY KEY, name text);
    CREATE TABLE payments (id bigint, code varchar(20), amount int);
    INSERT INTO accounts VALUES (1, 'a', 'first'), (2, 'b', 'second');
    INSERT INTO merchants SELECT code, name FROM accounts;
    INSERT INTO payments VALUES (1, 'a', 5), (1, 'a', 6), (2, 'b', 7)"""


def check_restored_views(queries, kind="VIEW"):
    with open_release_group(os.environ["TALLYDB_0_3_0"], 23000) as source, open_release_group(NEW_EXECUTABLE, 23100) as target:
        connection = source.connect()
        execute_sql(connection, SCHEMA)
        expected_results = []
        for index, query in enumerate(queries):
            execute_sql(connection, f"CREATE {kind} view_{index} AS {query}")
            expected_results.append(execute_sql(connection, f"TABLE view_{index} ORDER BY 1, 2"))
        restart_nodes(source, NEW_EXECUTABLE)
        finalize_upgrade(source)
        run_client(target, ["psql", "-Xq"], run_client(source, ["pg_dump"]))
        for index, (query, expected) in enumerate(zip(queries, expected_results)):
            check_equal(f"restored view of {query}", try_sql(target.connect(), f"TABLE view_{index} ORDER BY 1, 2"), expected)
    exit_with_result()
