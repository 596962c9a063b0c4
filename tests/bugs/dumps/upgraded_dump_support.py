"""Checks that pg_dump restores a table of release 0.1.0 after an upgrade."""
import os
import subprocess

from audit_support import check_equal, execute_sql, try_sql
from upgrade_support import NEW_EXECUTABLE, OLD_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes


def run_client(group, arguments, input_bytes=b""):
    """Runs a PostgreSQL client program on the primary of group, and returns its stdout."""
    parameters = group.connect().info.dsn_parameters
    dsn = " ".join(f"{key}={parameters[key]}" for key in ("host", "port", "user", "dbname"))
    return subprocess.run([*arguments, dsn], input=input_bytes, env={**os.environ, "PGPASSWORD": group.password},
                          check=True, stdout=subprocess.PIPE).stdout


def check_restored_table(setup_sql, table_name, upgraded_sql="SELECT"):
    """Runs setup_sql on release 0.1.0, upgrades, runs upgraded_sql, restores a dump into a new group, and compares the rows of table_name."""
    with open_release_group(OLD_EXECUTABLE, 23000) as source, open_release_group(NEW_EXECUTABLE, 23100) as target:
        execute_sql(source.connect(), setup_sql)
        restart_nodes(source, NEW_EXECUTABLE)
        finalize_upgrade(source)
        execute_sql(source.connect(), upgraded_sql)
        expected_rows = execute_sql(source.connect(), f"TABLE {table_name}")
        run_client(target, ["psql", "-Xq"], run_client(source, ["pg_dump"]))
        check_equal(f"restored rows of {table_name}", try_sql(target.connect(), f"TABLE {table_name}"), expected_rows)
