"""A replaced fleet node keeps for ever a setting that the topology no longer has, and cannot start after another node has refused an edit.

1. `audit_log = "off"` is removed from the topology, and db3 is replaced before the other machines have run `fleet reload`. After that command
   has succeeded on every machine, db3 alone writes no audit log. The same holds for `tls_mode`, or any other setting.
2. `tallydb reload` refuses an invalid pg_hba.conf on db1, which keeps running with its former rules. The replacement of db3 copies that file and
   exits, although db2 has valid rules. Repetitions fail too, even after the file on db1 is corrected.
Release 0.4.0 copies nothing, and passes both.

Promises: docs/fleet.md (`fleet reload` removes a line from the topology if the topology no longer has the setting), O149 (an invalid file
changes nothing), O34 (a node without data joins).
Cause: CollectGroupSettings (src/server/group_settings.cc) sends the files on the member's disk instead of what it has loaded, and includes the
lines from the topology without their comment, so ReplaceGroupSettings takes them for the node's own.
--control reloads the other machines first, and makes no invalid edit.
"""
import pathlib
import shutil
import tempfile

from access_controls_support import IS_CONTROL, exit_with_failures, run_tallydb, update_settings
from support.waiting import wait_until

MACHINES = {"db1": "127.0.0.1", "db2": "127.0.0.2", "db3": "127.0.0.3"}
RULES = "host all all all scram-sha-256\n"


def write_topology(extra_setting=""):
    machine_lines = "\n".join(f'{name} = "{host}"' for name, host in MACHINES.items())
    (root / "fleet.toml").write_text(f"""data_directory = "{root}/data"\nsecrets_directory = "secrets"
        [settings]\nmemory_budget_mb = 128\nsql_thread_count = 1\nlog_segment_size_mb = 4\n{extra_setting}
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
    write_topology('audit_log = "off"')
    run_fleet_command("init")
    for machine in MACHINES:
        run_fleet_command("start", "--create", "--machine", machine)
    erase_last_machine()
    write_topology()
    for machine in ["db1", "db2"] if IS_CONTROL else []:
        run_fleet_command("reload", "--machine", machine)
    run_fleet_command("start", "--machine", "db3")
    wait_for_members()
    for machine in MACHINES:
        run_fleet_command("reload", "--machine", machine)
    failures = [f"{machine} keeps audit_log = off, which the topology no longer has"
                for machine in MACHINES if "audit_log" in (root / f"data/wallets@{machine}/tallydb.toml").read_text()]

    for machine in MACHINES:
        data_directory = root / f"data/wallets@{machine}"
        (data_directory / "pg_hba.conf").write_text(RULES)
        update_settings(data_directory, hba_file="pg_hba.conf")
        assert run_tallydb("reload", "--data-dir", data_directory).returncode == 0
    first_directory = root / "data/wallets@db1"
    if not IS_CONTROL:
        (first_directory / "pg_hba.conf").write_text("host all all samenet scram-sha-256\n")
        assert run_tallydb("reload", "--data-dir", first_directory).returncode == 1
    erase_last_machine()
    run_fleet_command("start", "--machine", "db3", check=False)
    (first_directory / "pg_hba.conf").write_text(RULES)
    result = run_fleet_command("start", "--machine", "db3", check=False)
    if result.returncode != 0:
        failures.append(f"db3 does not start, although every member has valid rules: {[line for line in result.stdout.splitlines() if 'samenet' in line][-1:]}")
    for machine in MACHINES:
        run_fleet_command("stop", "--machine", machine, check=False)
exit_with_failures(failures)
