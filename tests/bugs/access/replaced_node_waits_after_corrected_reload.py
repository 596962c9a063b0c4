# flags: long
"""A replaced fleet node does not start after the members have refused an edit of their access rules, although the files are valid again.

The operator copies an invalid pg_hba.conf to each machine, sees `tallydb reload` refuse it, and restores the former file. Every member
has valid files that equal what it has loaded. The replacement of db3 then waits until someone reloads or restarts a member.
Release 0.4.0 passes.

Promises: O149 (an invalid file changes nothing), O34 (a node without data joins).
Cause: CollectGroupSettings (src/server/group_settings.cc) refuses while HasLastReloadFailed, whatever the files contain now.
--control makes no invalid edit.
"""
import pathlib
import shutil
import subprocess
import tempfile

from access_controls_support import IS_CONTROL, exit_with_failures, run_tallydb, update_settings
from support.waiting import wait_until

MACHINES = {"db1": "127.0.0.1", "db2": "127.0.0.2", "db3": "127.0.0.3"}
RULES = "host all all all scram-sha-256\n"


def write_topology():
    machine_lines = "\n".join(f'{name} = "{host}"' for name, host in MACHINES.items())
    (root / "fleet.toml").write_text(f"""data_directory = "{root}/data"\nsecrets_directory = "secrets"
        [settings]\nmemory_budget_mb = 128\nsql_thread_count = 1\nlog_segment_size_mb = 4
        [machines]\n{machine_lines}\n[groups]\nwallets = {{ port = 16000, machines = {list(MACHINES)} }}\n""")


def run_fleet_command(*arguments, check=True):
    result = run_tallydb("fleet", *arguments, "--topology", root / "fleet.toml")
    assert result.returncode == 0 or not check, result.stdout
    return result


def wait_for_members():
    wait_until(lambda: "3/3" in run_fleet_command("status", check=False).stdout, "three members serve")


def erase_last_machine():
    wait_for_members()
    run_fleet_command("stop", "--machine", "db3")
    shutil.rmtree(root / "data/wallets@db3")


with tempfile.TemporaryDirectory() as directory:
    root = pathlib.Path(directory)
    write_topology()
    run_fleet_command("init")
    for machine in MACHINES:
        run_fleet_command("start", "--create", "--machine", machine)
    wait_for_members()
    for machine in MACHINES:
        data_directory = root / f"data/wallets@{machine}"
        (data_directory / "pg_hba.conf").write_text(RULES)
        update_settings(data_directory, hba_file="pg_hba.conf")
        assert run_tallydb("reload", "--data-dir", data_directory).returncode == 0
        if not IS_CONTROL:
            (data_directory / "pg_hba.conf").write_text("host all all samenet scram-sha-256\n")
            assert run_tallydb("reload", "--data-dir", data_directory).returncode == 1
            (data_directory / "pg_hba.conf").write_text(RULES)
    erase_last_machine()
    try:
        has_joined = run_tallydb("fleet", "start", "--machine", "db3", "--topology", root / "fleet.toml", timeout_seconds=20).returncode == 0
    except subprocess.TimeoutExpired:
        has_joined = False
    log_lines = [line for path in root.rglob("*.log") for line in path.read_text(errors="replace").splitlines() if "cannot copy" in line]
    for machine in MACHINES:
        run_fleet_command("stop", "--machine", machine, check=False)
exit_with_failures([] if has_joined else [f"db3 has not joined within 20 s: {log_lines[-1:]}"])
