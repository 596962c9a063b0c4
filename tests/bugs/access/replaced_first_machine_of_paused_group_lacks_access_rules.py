"""A replaced first machine that runs `fleet start --create` while the other members are paused joins without the group's access rules.

Promises: O148 (a joining node copies hba_file), O34 (a node without data joins, even with --create).
Cause: a node that can found the group asks for the settings only once, before its first start.
--control pauses no member.
"""
import os
import pathlib
import shutil
import signal
import tempfile

from access_controls_support import IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, run_tallydb, update_settings
from servers import Session
from support.waiting import wait_until

MACHINES = {"db1": "127.0.0.1", "db2": "127.0.0.2", "db3": "127.0.0.3"}
PORT = 16000


def run_fleet_command(*arguments):
    result = run_tallydb("fleet", *arguments, "--topology", root / "fleet.toml")
    assert result.returncode == 0, result.stdout
    return result.stdout


def is_login_accepted(machine):
    def try_login():
        try:
            Session(f"host={MACHINES[machine]} port={PORT} dbname=tallydb user=contractor password={PASSWORD}").close()
            return "accepted"
        except ConnectionError as error:
            return "rejected" if "pg_hba.conf" in str(error) else None

    return wait_until(try_login, f"{machine} decides the login") == "accepted"


def replace_first_machine():
    wait_until(lambda: "3/3" in run_tallydb("fleet", "status", "--topology", root / "fleet.toml").stdout, "three members serve")
    run_fleet_command("stop", "--machine", "db1")
    shutil.rmtree(root / "data/wallets@db1")
    for path in list(root.rglob("*.founded")):  # Only the first machine has these files.
        path.unlink()
    process_ids = [] if IS_CONTROL else [int(path.read_text()) for path in root.glob("data/*/tallydb.pid")]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    run_fleet_command("start", "--create", "--machine", "db1")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    return ["the new node on db1 accepts a role that the access rules reject"] * is_login_accepted("db1")


with tempfile.TemporaryDirectory() as directory:
    root = pathlib.Path(directory)
    machine_lines = "\n".join(f'{name} = "{host}"' for name, host in MACHINES.items())
    (root / "fleet.toml").write_text(f"""data_directory = "{root}/data"\nsecrets_directory = "secrets"
        [settings]\nmemory_budget_mb = 128\nsql_thread_count = 1\nlog_segment_size_mb = 4
        [machines]\n{machine_lines}\n[groups]\nwallets = {{ port = {PORT}, machines = {list(MACHINES)} }}\n""")
    run_fleet_command("init")
    for machine in MACHINES:
        run_fleet_command("start", "--create", "--machine", machine)
    password = (root / "secrets/wallets.password").read_text().strip()
    administrator = wait_until(lambda: Session(f"host={','.join(MACHINES.values())} port={PORT} user=tallydb password={password} "
                                               "target_session_attrs=read-write"), "a primary answers", ignored_errors=ConnectionError)
    execute_checked(administrator, f"CREATE USER contractor PASSWORD '{PASSWORD}'")
    for machine in MACHINES:
        data_directory = root / f"data/wallets@{machine}"
        (data_directory / "pg_hba.conf").write_text("host all contractor all reject\nhost all all all scram-sha-256\n")
        update_settings(data_directory, hba_file="pg_hba.conf")
        assert run_tallydb("reload", "--data-dir", data_directory).returncode == 0
        assert not is_login_accepted(machine)
    failures = replace_first_machine()
    for machine in MACHINES:
        run_fleet_command("stop", "--machine", machine)
exit_with_failures(failures)
