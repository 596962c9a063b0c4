"""After a fleet restore, `fleet start` starts old node directories whose group.pem differs from the fleet's: two writable primaries.

The operator omits "move their old node directories aside" of step 3 of the runbook "Restore a fleet".
Cause: StartLocalNodes (src/cli/local_nodes.cc) loads the fleet's credentials, but does not compare them with those of an existing directory.
The command fails only by its timeout, and leaves the nodes running. --control moves the directories aside.
"""
import contextlib
import shutil
import signal
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, run_command
from followup_support import IS_CONTROL, open_fleet

with open_fleet(15600, machine_count=4, sql_thread_count=2, log_archive_interval_ms=100) as fleet:
    fleet.create_groups()
    fleet.take_backups()
    fleet.create_point("daily")
    for machine in fleet.machines:
        for group in fleet.GROUPS:
            fleet.signal_node(group, machine, signal.SIGKILL)
    old_repositories = {group: fleet.get_repository(group) for group in fleet.GROUPS}
    fleet.get_repository = lambda group: fleet.root / "repositories" / f"{group}-new"
    fleet.write_topology()
    for group, port in fleet.ports.items():
        for machine in fleet.machines if IS_CONTROL else ["db1"]:
            fleet.get_node_directory(group, machine).rename(fleet.root / f"old-{group}-{machine}")
        directory = fleet.get_node_directory(group)
        run_command("restore", "--repository", old_repositories[group], "--to-point", "daily", "--data-dir", directory, "--host", "127.0.0.1", "--port", port)
        shutil.copy(directory / "group.pem", fleet.secrets / f"{group}.pem")
    fleet.run_fleet_command("init")
    for machine in fleet.machines:
        result = fleet.run_fleet_command("start", "--machine", machine, "--timeout", 3, check=False)
        print(f"fleet start on {machine}: exit code {result.returncode}: {' '.join((result.stdout + result.stderr).split()):.330}")
    fleet.connect("wallets")
    time.sleep(4)
    writable_hosts = []
    for payment_id, host in enumerate(fleet.machines.values()):
        with contextlib.suppress(psycopg2.Error), psycopg2.connect(fleet.get_conninfo("wallets"), host=host, connect_timeout=2) as connection:
            execute_sql(connection, "INSERT INTO payments VALUES (%s, 1, 1)", [payment_id])
            connection.commit()
            writable_hosts.append(host)
    result = fleet.run_fleet_command("status", check=False)
    print(f"fleet status: exit code {result.returncode}\n{result.stdout}", end="")
    check_equal(f"hosts that acknowledged a commit ({writable_hosts})", len(writable_hosts), 1)
exit_with_result()
