"""The runbook "Mistaken statement" prints no deletion from a partitioned table or a quoted name.

Cause: its pattern has TABLE, but the dump has the name of the partition, and escapes double quotes.
"""
import os
import re
import subprocess
from pathlib import Path

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from backup_support import IS_CONTROL

RUNBOOKS = (Path(__file__).parents[3] / "docs/runbooks.md").read_text()
SEARCH_COMMAND = re.search(r"## Mistaken statement\n.*?```sh\n(.*?)```", RUNBOOKS, re.S)[1]
TABLE_NAMES = ["transfers_1", "ledger.fees"] if IS_CONTROL else ["transfers", 'ledger."order"']

with open_group(23000, 1, ["memory_budget_mb=256", "log_archive_directory={root}/repository"]) as group:
    connection, repository = group.connect(), group.root / "repository"
    execute_sql(connection, """CREATE TABLE transfers (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE transfers_1 PARTITION OF transfers FOR VALUES IN (1); CREATE SCHEMA ledger;
        CREATE TABLE ledger."order" (id int PRIMARY KEY); CREATE TABLE ledger.fees (id int PRIMARY KEY)""")
    run_command("backup", "--dir", group.directory, "--repository", repository)
    for table_name in TABLE_NAMES:
        execute_sql(connection, f"INSERT INTO {table_name} VALUES (1)")
        execute_sql(connection, f"DELETE FROM {table_name}")
    if not wait_until(lambda: run_command("log", "dump", "--repository", repository, check=False).stdout.count('{"id":"1"}') == 4):
        raise TimeoutError(f"repository={repository} lacks the deletions")
    environment = {**os.environ, "PATH": f"{Path(EXECUTABLE).parent}:{os.environ['PATH']}", "DIR": group.get_node_directory(0),
                   "REPOSITORY": repository, "FROM": "2000-01-01 00:00:00+00", "TO": "2200-01-01 00:00:00+00"}
    for table_name in TABLE_NAMES:
        result = subprocess.run(["bash", "-c", f". {group.directory}/client.env\n{SEARCH_COMMAND}"], stdout=subprocess.PIPE,
                                text=True, env={**environment, "TABLE": table_name}, check=True, timeout=60)
        check_equal(f"deletions printed for TABLE={table_name}", result.stdout.count("| delete"), 1)
exit_with_result()
