"""Shared by the scripts that check which deletion the runbook "Mistaken statement" prints."""
import os
import re
import subprocess
from pathlib import Path

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until

RUNBOOKS = (Path(__file__).parents[3] / "docs/runbooks.md").read_text()
SEARCH_COMMAND = re.search(r"## Mistaken statement\n.*?```sh\n(.*?)```", RUNBOOKS, re.S)[1]


def check_found_deletion(statements, table_name, expected_id):
    """`statements` must commit one deletion from `table_name`, of the row with id=`expected_id`."""
    with open_group(23000, 1, ["memory_budget_mb=256", "log_archive_directory={root}/repository"]) as group:
        connection, repository = group.connect(), group.root / "repository"
        run_command("backup", "--dir", group.directory, "--repository", repository)
        for statement in [*statements, "CREATE TABLE end_marker (id int)"]:
            execute_sql(connection, statement)
        if not wait_until(lambda: "end_marker" in run_command("log", "dump", "--repository", repository, check=False).stdout):
            raise TimeoutError(f"repository={repository} lacks the table end_marker")
        environment = {**os.environ, "PATH": f"{Path(EXECUTABLE).parent}:{os.environ['PATH']}", "TABLE": table_name,
                       "DIR": group.get_node_directory(0), "REPOSITORY": repository,
                       "FROM": "2000-01-01 00:00:00+00", "TO": "2200-01-01 00:00:00+00"}
        output = subprocess.check_output(["bash", "-c", f". {group.directory}/client.env\n{SEARCH_COMMAND}"],
                                         text=True, env=environment, timeout=60)
        check_equal(f"deleted ids for TABLE={table_name}", re.findall(r'\{"id":"(\d+)"\}', output), [str(expected_id)])
    exit_with_result()
