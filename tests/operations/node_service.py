"""Stands in for systemd: runs `tallydb server` for the nodes that a test creates with `tallydb init`."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from support.paths import TALLYDB_EXECUTABLE
from support.replica_group import wait_for_exit
from support.waiting import wait_until


def read_pid(data_directory):
    """Returns the id of the server process of `data_directory`, or None."""
    try:
        pid = int((data_directory / "tallydb.pid").read_text())
        command_line = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
    except (OSError, ValueError):
        return None
    return pid if os.fsencode(data_directory) in command_line else None


def start_server(data_directory):
    """Returns when the server has written its pid file."""
    with open(f"{data_directory}.log", "a") as log_file:
        subprocess.Popen([TALLYDB_EXECUTABLE, "server", "--data-dir", data_directory],
                         stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
    wait_until(lambda: read_pid(data_directory), f"the server of {data_directory} runs")


def stop_server(data_directory, signal_number=signal.SIGTERM):
    if pid := read_pid(data_directory):
        os.kill(pid, signal_number)
        wait_for_exit(pid)


def kill_servers(parent_directory):
    for pid_path in parent_directory.glob("**/tallydb.pid"):
        stop_server(pid_path.parent, signal.SIGKILL)


def run_systemctl(action, unit):
    """The directory of the unit's instance is in the variable DIR."""
    data_directory = Path(os.environ["DIR"])
    assert unit == f"tallydb@{data_directory.name}"
    if action in ("stop", "restart"):
        stop_server(data_directory)
    if action in ("start", "restart"):
        start_server(data_directory)


if __name__ == "__main__":
    run_systemctl(*sys.argv[1:])
