"""After `fleet start --create` on the replaced first machine of a group, its node joins without the group's access rules.

The new machine has the secrets of `fleet init`, and so no founding record, as docs/fleet.md expects ("A replaced machine can lack all these
records"). Its node joins the existing group, and accepts a role that the other nodes reject. It also lacks audit_role and revoked_readers.
It is first in every other node's join_addresses, so a later replacement of another machine copies its settings and loses the rules too.

Promises: O148 (a joining node copies hba_file), O34 (a node without data joins, even with --create), docs/fleet.md ("A node without data
copies a member's other settings and access rules").
Cause: CreateNodeDirectory (src/server/node_directory.cc) writes no group-settings-pending if is_bootstrap_node is set, and the node does
not copy the settings when its handshake finds that the group exists.
--control starts the replaced machine without --create.
"""
import pathlib
import shutil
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


def replace_machine(machine, *start_options):
    wait_until(lambda: "3/3" in run_tallydb("fleet", "status", "--topology", root / "fleet.toml").stdout, "three members serve")
    run_fleet_command("stop", "--machine", machine)
    shutil.rmtree(root / f"data/wallets@{machine}")
    for path in list(root.rglob("*.founded")):  # Only the first machine has these files.
        path.unlink()
    run_fleet_command("start", *start_options, "--machine", machine)
    return [f"the new node on {machine} accepts a role that the access rules reject"] * is_login_accepted(machine)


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
    failures = replace_machine("db1", *([] if IS_CONTROL else ["--create"])) + replace_machine("db3")
    for machine in MACHINES:
        run_fleet_command("stop", "--machine", machine)
exit_with_failures(failures)
