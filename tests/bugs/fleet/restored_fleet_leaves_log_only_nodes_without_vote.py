# flags: open
"""After the runbook "Restore a fleet", the log-only nodes of a group stay non-voters, and the loss of one zone stops its commits.

Two groups have the recommended layout of four full and two log-only voters on six machines in three zones. Each machine is
full in one group, and can be log-only in the other, so no order of `fleet start` adds "the full nodes first" in both. Every command
of the runbook exits with 0, and `fleet status` prints 6/6 for both groups. The script then does all that zones.md asks after a restore
(`fleet set-zones`), and kills one zone.

Promises O138 (commits continue without any zone), O166 (the runbooks work as written) and O34 (a node without data joins its group).
Cause: MakeMembershipForJoin (src/replication/membership/membership_change.cc) admits a log-only node as a non-voter while the
group has fewer than three full nodes, and nothing promotes it later. StartLocalNodes (src/cli/local_nodes.cc) neither waits for
the full nodes, nor asks for the vote again.
--control gives both groups the same log-only machines, which start last.
"""
import contextlib
import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import psycopg2

from operator_support import IS_CONTROL, execute_sql, exit_with_verdict, require_result, run_tallydb, wait_until

MACHINES = [f"db{number}" for number in range(1, 7)]
ZONES = {"a": ["db1", "db4"], "b": ["db2", "db5"], "c": ["db3", "db6"]}
# The port, the full machines and the log-only machines.
GROUPS = {"wallets": (16000, ["db1", "db2", "db3", "db4"], ["db5", "db6"]),
          "merchants": (16030, ["db1", "db2", "db3", "db4"], ["db5", "db6"]) if IS_CONTROL else (16030, ["db3", "db4", "db5", "db6"], ["db1", "db2"])}
root = Path(tempfile.mkdtemp(prefix="operator-"))
topology = root / "fleet.toml"


def get_host(machine):
    return f"127.0.0.{machine[2:]}"


def write_topology(repositories_name):
    (root / repositories_name).mkdir()
    lines = ['data_directory = "nodes"', 'secrets_directory = "secrets"', "[settings]", "memory_budget_mb = 128", "sql_thread_count = 1",
             "log_segment_size_mb = 4", "[machines]", *(f'{machine} = "{get_host(machine)}"' for machine in MACHINES),
             "[zones]", *(f"{zone} = {json.dumps(machines)}" for zone, machines in ZONES.items()), "[groups]"]
    lines += [f'{name} = {{ port = {port}, machines = {json.dumps(full)}, log_only_machines = {json.dumps(log_only)}, '
              f'settings = {{ log_archive_directory = "{root / repositories_name / name}" }} }}' for name, (port, full, log_only) in GROUPS.items()]
    topology.write_text("\n".join(lines) + "\n")


def run_fleet_command(command, *options, check=True):
    return run_tallydb("fleet", command, "--topology", topology, *options, check=check)


def get_node_directory(name, machine=None):
    return root / "nodes" / f"{name}@{machine or GROUPS[name][1][0]}"


def commit_statement(name, statement, timeout_seconds=20):
    port, machines, _ = GROUPS[name]

    def try_statement():
        with contextlib.closing(psycopg2.connect(
                host=",".join(map(get_host, machines)), port=port, user="tallydb", dbname="tallydb", connect_timeout=2, gssencmode="disable",
                password=(root / "secrets" / f"{name}.password").read_text().strip(), target_session_attrs="read-write")) as connection:
            connection.autocommit = True
            execute_sql(connection, statement)
            return True

    return wait_until(try_statement, timeout_seconds)


def kill_machines(machines):
    for path in (root / "nodes").glob("*@*/tallydb.pid"):
        if path.parent.name.split("@")[1] in machines:
            with contextlib.suppress(OSError):
                pid = int(path.read_text().split()[0])
                if str(path.parent).encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                    os.kill(pid, signal.SIGKILL)


def get_member_roles(name):
    reports = json.loads(run_fleet_command("status", "--json", check=False).stdout)[name]["nodes"]
    members = next((report["members"] for report in reports if report.get("role") == "primary"), [])
    return {member["peer_address"]: member["role"] for member in members}


try:
    write_topology("repositories")
    run_fleet_command("init")
    for machine in MACHINES:
        run_fleet_command("start", "--create", "--machine", machine)
    for name in GROUPS:
        require_result(commit_statement(name, "CREATE TABLE IF NOT EXISTS payments (id serial PRIMARY KEY)"), f"{name} has no primary")
        require_result(wait_until(lambda: run_tallydb("backup", "--data-dir", get_node_directory(name), "--repository",
                                                      root / "repositories" / name, check=False).returncode == 0), f"no backup of {name}")
    point = require_result(next((name for name in (f"point{number}" for number in range(20))
                                 if run_fleet_command("restore-point", "--name", name, check=False).returncode == 0), None), "no restore point")
    for machine in MACHINES:
        run_fleet_command("stop", "--machine", machine)

    (root / "nodes").rename(root / "old_nodes")
    write_topology("new_repositories")
    for name, (port, machines, _) in GROUPS.items():
        run_tallydb("restore", "--repository", root / "repositories" / name, "--to-point", point, "--data-dir", get_node_directory(name),
                    "--host", get_host(machines[0]), "--port", port)
        shutil.copy(get_node_directory(name) / "group.pem", root / "secrets" / f"{name}.pem")
    run_fleet_command("init")
    for machine in MACHINES:
        run_fleet_command("start", "--machine", machine)
        time.sleep(1)
    run_fleet_command("reconcile", "--match", "gid", "--after-restore")
    for name in GROUPS:
        run_tallydb("backup", "--data-dir", get_node_directory(name), "--repository", root / "new_repositories" / name)

    wait_until(lambda: all(list(get_member_roles(name).values()) == ["voter"] * 6 for name in GROUPS), 15)
    print("fleet set-zones:", run_fleet_command("set-zones", check=False).output)
    status = run_fleet_command("status", check=False)
    print(f"fleet status exits with {status.returncode}:\n{status.output}")
    roles = {name: get_member_roles(name) for name in GROUPS}
    print(roles)
    kill_machines(ZONES["c"])
    stopped_names = [name for name in GROUPS if not commit_statement(name, "INSERT INTO payments DEFAULT VALUES", 10)]
    exit_with_verdict(stopped_names and f"{stopped_names} commit nothing without zone c; the roles were {roles[stopped_names[0]]}")
finally:
    kill_machines(MACHINES)
    shutil.rmtree(root, ignore_errors=True)
