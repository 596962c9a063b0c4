# flags: long
"""In a fleet whose machines each have their own archive volume, `fleet start` refuses every other machine after the runbook "Lost majority".

The new group's repository exists only inside the survivor's volume, so the group stays at one voter.

Promise (runbooks.md, "Lost majority"): in a fleet, copy the new group.pem, move the other nodes' directories aside, and run `fleet start`.
backup.md: the nodes can share one directory "or each have their own".
Cause: ResolveGroupArchive (src/cli/repository_creation.cc) fails for a repository of the old group without a directory `group-ID`. It ignores
that the repository is that of the forced group's origin, and never creates the directory.
--control mounts one shared volume on all machines.
"""
import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, require_result

MACHINES = ["db1", "db2", "db3", "db4"]


def run_on_machine(machine, *arguments):
    """Runs tallydb in a mount namespace that has the machine's volume at root/archive."""
    volume = root / f"volume-{'shared' if IS_CONTROL else machine}"
    volume.mkdir(exist_ok=True)
    result = subprocess.run(["unshare", "--mount", "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh", volume, root / "archive",
                             EXECUTABLE, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=120)
    print(machine, arguments[:2], result.returncode, result.stdout.strip())
    return result


def run_fleet_command(*arguments):
    return [run_on_machine(machine, "fleet", *arguments, "--topology", root / "fleet.toml", "--machine", machine) for machine in MACHINES]


with tempfile.TemporaryDirectory() as directory:
    root = Path(directory)
    (root / "archive").mkdir()
    repository, survivor = root / "archive/wallets", root / "nodes/wallets@db1"
    (root / "fleet.toml").write_text("\n".join([
        'data_directory = "nodes"', 'secrets_directory = "secrets"',
        "[settings]", "memory_budget_mb = 128", "sql_thread_count = 1", "log_segment_size_mb = 4",
        "[machines]", *(f'{machine} = "127.0.0.{machine[2:]}"' for machine in MACHINES), "[groups]",
        f'wallets = {{ port = 16000, machines = {json.dumps(MACHINES)}, settings = {{ log_archive_directory = "{repository}" }} }}', ""]))
    run_on_machine("db1", "fleet", "init", "--topology", root / "fleet.toml")
    try:
        run_fleet_command("start", "--create")
        for machine in MACHINES:
            run_on_machine(machine, "repository", "create", "--data-dir", root / f"nodes/wallets@{machine}", "--repository", repository)
        time.sleep(4)
        require_result(run_on_machine("db1", "backup", "--data-dir", survivor, "--repository", repository).returncode == 0, "no backup")
        time.sleep(2)
        status = run_on_machine("db1", "fleet", "status", "--topology", root / "fleet.toml")
        require_result("does not archive" not in status.stdout, "a node does not archive")
        run_fleet_command("stop")
        for machine in MACHINES[1:]:
            shutil.rmtree(root / f"nodes/wallets@{machine}")
        require_result(run_on_machine("db1", "force-new-group", "--data-dir", survivor, "--confirm").returncode == 0, "no forced group")
        shutil.copy(survivor / "group.pem", root / "secrets/wallets.pem")
        results = run_fleet_command("start")
        time.sleep(6)
        run_on_machine("db1", "fleet", "status", "--topology", root / "fleet.toml")
    finally:
        run_fleet_command("stop")
    refused_machines = [machine for machine, result in zip(MACHINES, results) if result.returncode != 0]
    exit_with_verdict(refused_machines and f"fleet start fails on {refused_machines}")
