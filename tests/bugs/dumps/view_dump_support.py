"""Shared by the scripts that restore a view from a dump."""
import subprocess

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from servers import POSTGRESQL_BIN


def check_restored_view(setup, query, cleanup):
    """`cleanup` must drop the objects of `setup`."""
    with open_group(23000, 1) as group:
        connection = group.connect()
        expected_rows = execute_sql(connection, f"{setup}; CREATE VIEW report AS {query}; TABLE report")
        dsn = f"host=127.0.0.1 port={group.base_port} user=tallydb dbname=tallydb password={group.password}"
        dump = subprocess.check_output([POSTGRESQL_BIN / "pg_dump", dsn], timeout=60)
        execute_sql(connection, f"DROP VIEW report; {cleanup}")
        subprocess.check_output([POSTGRESQL_BIN / "psql", "-Xq", dsn], input=dump, timeout=60)
        check_equal("restored view", try_sql(connection, "TABLE report"), expected_rows)
    exit_with_result()
