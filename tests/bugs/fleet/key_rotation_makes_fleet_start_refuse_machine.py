# flags: long
"""After `force-new-group` and `fleet rotate-key`, `fleet start` refuses a returning machine that has an archive volume of its own.

Promise (runbooks.md, "Lost majority"): on such a machine, `fleet start` creates the new group's repository inside the old one.
Cause: the rotated credentials lack the line `Forced from group`, from which ResolveGroupArchive (src/cli/repository_creation.cc) recognizes
the old group's repository. --control omits the rotation.
"""
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, require_result, wait_until

MACHINES = ["db1", "db2", "db3"]


def run_on_machine(machine, *arguments):
    """Runs tallydb in a mount namespace that has the machine's volume at root/archive."""
    volume = root / f"volume-{machine}"
    volume.mkdir(exist_ok=True)
    result = subprocess.run(["unshare", "--mount", "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh", volume, root / "archive",
                             EXECUTABLE, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=120)
    print(machine, arguments[:2], result.returncode, result.stdout.strip())
    return result


def run_fleet_command(*arguments, machines=MACHINES):
    return [run_on_machine(machine, "fleet", *arguments, "--topology", root / "fleet.toml", "--machine", machine) for machine in machines]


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
        require_result(wait_until(lambda: "3/3" in run_on_machine("db1", "fleet", "status", "--topology", root / "fleet.toml").stdout), "no group")
        require_result(run_on_machine("db1", "backup", "--data-dir", survivor, "--repository", repository).returncode == 0, "no backup")
        run_fleet_command("stop")
        for machine in MACHINES[1:]:
            shutil.rmtree(root / f"nodes/wallets@{machine}")
        require_result(run_on_machine("db1", "force-new-group", "--data-dir", survivor, "--confirm").returncode == 0, "no forced group")
        shutil.copy(survivor / "group.pem", root / "secrets/wallets.pem")
        require_result(run_fleet_command("start", machines=["db1"])[0].returncode == 0, "the survivor does not start")
        if not IS_CONTROL:
            require_result(run_on_machine("db1", "fleet", "rotate-key", "--topology", root / "fleet.toml").returncode == 0, "no rotation")
        [result] = run_fleet_command("start", machines=["db2"])
    finally:
        run_fleet_command("stop")
    exit_with_verdict(result.returncode != 0 and f"fleet start on db2: {result.stdout}")
