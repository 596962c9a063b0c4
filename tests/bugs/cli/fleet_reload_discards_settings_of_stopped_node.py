"""`fleet reload` removes valid settings from the file of a node that is down, so systemd restarts the node
with its old settings. Release 0.2.0 also exits with 1, but keeps the new settings in the file.

Cause: ReloadLocalNodes (src/cli/local_nodes.cc) restores tallydb.toml after any error, also after a
connection failure. --control stops the node after the reload.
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
    write_topology('lock_timeout = "7s"')
    for command in ("reload", "stop") if IS_CONTROL else ("stop", "reload"):
        run_fleet(command)
    for invalid_setting in ('lock_timeout = "5 sec"', 'tls_certificate_file = "missing.crt"'):
        write_topology(invalid_setting)
        assert run_fleet("reload") == 1
    start_server()
    check_equal("lock_timeout of the restarted node", get_lock_timeout(), "7s")
finally:
    run_fleet("stop")
    shutil.rmtree(directory)
exit_with_result()
