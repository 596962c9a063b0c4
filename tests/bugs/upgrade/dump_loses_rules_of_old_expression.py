# flags: long 0.1.0
r"""After an upgrade from 0.1.0, a restored pg_dump evaluates a default of that release with the current hashtext and patterns.

Cause: the rules of 0.1.0 have no SQL syntax, so pg_get_expr prints only the text. --control creates the table with the new release.
"""
import os
import subprocess

from audit_support import check_equal, execute_sql, exit_with_result
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

INSERTION = "INSERT INTO public.accounts DEFAULT VALUES RETURNING *"

with open_release_group(NEW_EXECUTABLE if IS_CONTROL else OLD_EXECUTABLE, 23480) as group:
    execute_sql(group.connect(), r"CREATE TABLE accounts (shard int DEFAULT hashtext('a'), is_word bool DEFAULT 'é' ~ '\w')")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    connection = group.connect()
    expected_rows = execute_sql(connection, INSERTION)
    environment = {**os.environ, "PGPASSWORD": group.password}
    dsn = " ".join(f"{key}={connection.info.dsn_parameters[key]}" for key in ("host", "port", "user", "dbname"))
    dump = subprocess.run(["pg_dump", "--clean", dsn], env=environment, check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", dsn], input=dump, env=environment, check=True)
    check_equal("defaults after the restore", execute_sql(connection, INSERTION), expected_rows)
exit_with_result()
