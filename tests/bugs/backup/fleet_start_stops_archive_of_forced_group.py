# flags: open
"""A group of a fleet has followed the runbook "Lost majority", and has a backup in the repository that `force-new-group` names.
The next `fleet start` silently resets log_archive_directory to the old group's repository, which refuses the new group. It and
`fleet status` exit with 0, and nothing is archived any more. After the loss of the nodes, a restore lacks the later commits.

Promise: O8 (committed entries are archived), O54 (the new group archives to a new repository), O166 (the runbook works as written).
Cause: FoundForcedGroup (src/cli/force_new_group_command.cc) changes only the node's tallydb.toml. `fleet start` and `fleet reload`
overwrite that line from the topology without checking the repository's group, and the runbook has no step for a fleet.
--control also writes the new repository into the topology.
"""
import contextlib
import json
import shutil
import tempfile
import time
from pathlib import Path

import psycopg

from leads_support import IS_CONTROL, check_equal, exit_with_result, run_server, run_tallydb, try_tallydb, wait_until

MACHINES = ["db1", "db2", "db3", "db4"]


def write_topology(archive_directory):
    (root / "fleet.toml").write_text("\n".join([
        'data_directory = "nodes"', 'secrets_directory = "secrets"',
        "[settings]", "memory_budget_mb = 128", "sql_thread_count = 1", "log_segment_size_mb = 4",
        "[machines]", *(f'{machine} = "127.0.0.{machine[2:]}"' for machine in MACHINES), "[groups]",
        f'wallets = {{ port = 16000, machines = {json.dumps(MACHINES)}, settings = {{ log_archive_directory = "{archive_directory}" }} }}', ""]))


def run_on_machines(*arguments):
    return [try_tallydb("fleet", *arguments, "--topology", root / "fleet.toml", "--machine", machine) for machine in MACHINES]


def execute_sql(statement, hosts="127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4", port=16000):
    connection = wait_until(lambda: psycopg.connect(
        host=hosts, port=port, user="tallydb", dbname="tallydb", target_session_attrs="read-write", autocommit=True,
        password=(root / "secrets/wallets.password").read_text().strip()))
    with connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else None


with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
    root = Path(directory)
    survivor = root / "nodes/wallets@db1"
    write_topology(root / "repository")
    run_tallydb("fleet", "init", "--topology", root / "fleet.toml")
    stack.callback(run_on_machines, "stop")
    run_on_machines("start", "--create")
    execute_sql("CREATE TABLE payments (id int)")
    time.sleep(1)
    run_tallydb("backup", "--data-dir", survivor, "--repository", root / "repository")
    run_on_machines("stop")
    for machine in MACHINES[1:]:
        shutil.rmtree(root / f"nodes/wallets@{machine}")

    run_tallydb("force-new-group", "--data-dir", survivor, "--confirm")
    [new_repository] = (root / "repository").glob("group-*")
    with run_server(survivor):
        execute_sql("INSERT INTO payments VALUES (1)")
        run_tallydb("backup", "--data-dir", survivor, "--repository", new_repository)
    shutil.copy(survivor / "group.pem", root / "secrets/wallets.pem")
    if IS_CONTROL:
        write_topology(new_repository)
    results = run_on_machines("start")
    if results[0].returncode != 0:
        assert not IS_CONTROL and "archive" in results[0].output, results[0].output
        exit_with_result()
    time.sleep(3)
    execute_sql("INSERT INTO payments VALUES (2)")
    time.sleep(5)
    try_tallydb("fleet", "status", "--topology", root / "fleet.toml")
    run_on_machines("stop")

    result = try_tallydb("restore", "--repository", new_repository, "--data-dir", root / "restored", "--port", 23000,
                         "--set", "memory_budget_mb=128")
    check_equal("exit code of the restore", result.returncode, 0)
    if result.returncode == 0:
        with run_server(root / "restored"):
            check_equal("restored payments", execute_sql("SELECT id FROM payments ORDER BY id", "127.0.0.1", 23000), [(1,), (2,)])
exit_with_result()
