# flags: long 0.2.0
"""In a fleet that release 0.2.0 created, a setting that is deleted from the topology after the upgrade stays
in force, and `fleet reload` exits with 0.

Trigger: systemd restarts the nodes for the upgrade, so this is the first `fleet reload` of the new release.
Cause: ReplaceGroupSettings (src/cli/local_nodes.cc) removes only lines with kGroupSettingComment, and does
not report other lines that the topology lacks. --control creates the fleet with the current release.
With --requires-removal, such a report is not enough.
"""
import os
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
    write_topology('lock_timeout = "0"')
    run_command("fleet", "init", "--topology", topology_path)
    initial_executable = EXECUTABLE if IS_CONTROL else os.environ["TALLYDB_0_2_0"]
    assert run_fleet("start", "--create", executable=initial_executable) == 0
    assert get_lock_timeout() == "0"
    run_fleet("stop")
    start_server()
    assert get_lock_timeout() == "0"
    write_topology("")
    result = run_command("fleet", "reload", "--topology", topology_path, "--machine", "db1", check=False)
    if "--requires-removal" in sys.argv or (result.returncode == 0 and "lock_timeout" not in result.stdout + result.stderr):
        check_equal("lock_timeout after its line was deleted", get_lock_timeout(), "30s")
finally:
    run_fleet("stop")
    shutil.rmtree(directory)
exit_with_result()
