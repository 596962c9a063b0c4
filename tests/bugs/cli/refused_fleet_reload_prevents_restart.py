"""A `fleet reload` that refuses a value leaves it in tallydb.toml. The node then fails at its next start by
systemd, after a crash or a reboot, even if the operator has reverted the topology.

Cause: ReloadLocalNodes (src/cli/local_nodes.cc) writes the file before the node validates it, and does not
restore it after the refusal. --control uses a valid value.
"""
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from audit_support import (EXECUTABLE, PARENT_DIRECTORY, check_equal, execute_sql, exit_with_result,
                           open_connection, run_command, wait_until)

IS_CONTROL = "--control" in sys.argv
PORT = 23160
directory = Path(tempfile.mkdtemp(prefix="data-", dir=PARENT_DIRECTORY))
topology_path = directory / "topology.toml"


def write_topology(settings):
    topology_path.write_text('data_directory = "nodes"\nsecrets_directory = "secrets"\n[settings]\n'
                             f'memory_budget_mb = 128\n{settings}\n[machines]\ndb1 = "127.0.0.1"\n'
                             f'[groups]\nwallets = {{ port = {PORT}, machines = ["db1"] }}\n')


def run_fleet(*arguments, executable=EXECUTABLE):
    command = [executable, "fleet", *arguments, "--topology", topology_path, "--machine", "db1"]
    return subprocess.run(command, timeout=60).returncode


def start_server():
    """Starts the node as its systemd unit does."""
    return subprocess.Popen([EXECUTABLE, "server", "--data-dir", directory / "nodes/wallets@db1"])


def get_lock_timeout():
    password = (directory / "secrets/wallets.password").read_text().strip()
    return wait_until(lambda: execute_sql(open_connection([PORT], password), "SHOW lock_timeout")[0][0], 10)


try:
    write_topology("")
    run_command("fleet", "init", "--topology", topology_path)
    assert run_fleet("start", "--create") == 0
    write_topology('statement_timeout = "5s"' if IS_CONTROL else 'statement_timeout = "5 sec"')
    assert run_fleet("reload") == (0 if IS_CONTROL else 1)
    write_topology("")
    run_fleet("stop")
    start_server()
    check_equal("lock_timeout of the restarted node", get_lock_timeout(), "30s")
finally:
    run_fleet("stop")
    shutil.rmtree(directory)
exit_with_result()
