# flags: open
"""A node that `fleet start` or `cluster start` replaces does not copy the group's hba_file.

If each node's tallydb.toml has the setting, as docs/security.md describes, the new node silently accepts the logins that
the rules reject. It also lacks audit_role and revoked_readers. If the topology has the setting, the new node cannot start.

Promises: O148 (a joining node copies a file that is named without a directory), O34 (a node without data joins).
Cause: StartLocalNodes (src/cli/local_nodes.cc) creates the directory without kPendingSettingsFileName, so the server never
calls InheritGroupSettings, as it does after `tallydb init --join`.
--control restarts the node with its directory.
"""
import pathlib
import shlex
import shutil
import tempfile

from access_controls_support import IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, run_tallydb, update_settings
from servers import Session
from support.waiting import wait_until

MACHINES = {"db1": "127.0.0.1", "db2": "127.0.0.2", "db3": "127.0.0.3"}
RULES = "host all contractor all reject\nhost all all all scram-sha-256\n"


def write_topology(root, port, extra_setting=""):
    machine_lines = "\n".join(f'{name} = "{host}"' for name, host in MACHINES.items())
    (root / "fleet.toml").write_text(f"""data_directory = "{root}/data"\nsecrets_directory = "secrets"
        [settings]\nmemory_budget_mb = 128\nsql_thread_count = 1\nlog_segment_size_mb = 4\n{extra_setting}
        [machines]\n{machine_lines}\n[groups]\nwallets = {{ port = {port}, machines = {list(MACHINES)} }}\n""")


def run_fleet_command(root, *arguments, check=True):
    result = run_tallydb("fleet", *arguments, "--topology", root / "fleet.toml")
    assert result.returncode == 0 or not check, result.stdout
    return result


def is_login_accepted(host, port):
    """Waits until the node decides."""
    def try_login():
        try:
            Session(f"host={host} port={port} dbname=tallydb user=contractor password={PASSWORD}").close()
            return "accepted"
        except ConnectionError as error:
            return "rejected" if "pg_hba.conf" in str(error) else None

    return wait_until(try_login, f"{host} decides the login") == "accepted"


def check_replacement(root, port, has_setting_in_topology):
    write_topology(root, port)
    run_fleet_command(root, "init")
    for machine in MACHINES:
        run_fleet_command(root, "start", "--create", "--machine", machine)
    variables = dict(word.split("=", 1) for word in shlex.split((root / "secrets/wallets.env").read_text(), comments=True) if "=" in word)
    administrator = wait_until(lambda: Session(f"host={variables['PGHOST']} port={port} user=tallydb password={variables['PGPASSWORD']} "
                                               "target_session_attrs=read-write"), "a primary answers", ignored_errors=ConnectionError)
    execute_checked(administrator, f"CREATE USER contractor PASSWORD '{PASSWORD}'")
    if has_setting_in_topology:
        write_topology(root, port, 'hba_file = "pg_hba.conf"')
    for machine, host in MACHINES.items():
        data_directory = root / f"data/wallets@{machine}"
        (data_directory / "pg_hba.conf").write_text(RULES)
        if has_setting_in_topology:
            run_fleet_command(root, "reload", "--machine", machine)
        else:
            update_settings(data_directory, hba_file="pg_hba.conf")
            assert run_tallydb("reload", "--data-dir", data_directory).returncode == 0
        assert not is_login_accepted(host, port)
    run_fleet_command(root, "stop", "--machine", "db3")
    if not IS_CONTROL:
        shutil.rmtree(root / "data/wallets@db3")
    result = run_fleet_command(root, "start", "--machine", "db3", check=False)
    if result.returncode != 0:
        failures = [f"{has_setting_in_topology=}: the new node does not start: {result.stdout.strip().splitlines()[-1].strip()[:60]}"]
    else:
        failures = [f"{has_setting_in_topology=}: the new node accepts a role that the others reject"] * is_login_accepted(MACHINES["db3"], port)
    for machine in MACHINES:
        run_fleet_command(root, "stop", "--machine", machine, check=False)
    return failures


with tempfile.TemporaryDirectory() as first_directory, tempfile.TemporaryDirectory() as second_directory:
    exit_with_failures(check_replacement(pathlib.Path(first_directory), 16000, False) + check_replacement(pathlib.Path(second_directory), 17000, True))
