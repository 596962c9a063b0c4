# flags: long 0.1.0
"""After its upgrade, a node of release 0.1.0 whose name resolves to 127.0.1.1 listens on every interface.

Cause: ResolveListenAddress (src/base/socket.cc) replaces that address for old and new nodes alike.
--control restarts the node with release 0.1.0.
"""
import os
import pathlib
import re
import subprocess
import tempfile
import time

from access_support import IS_CONTROL, WORK_DIRECTORY, exit_with_failures


def list_listen_hosts(executable, data_directory):
    with subprocess.Popen([executable, "server", "--data-dir", data_directory]) as server:
        try:
            deadline, hosts = time.monotonic() + 60, []
            while len(hosts) < 3:
                assert server.poll() is None and time.monotonic() < deadline, f"{executable}: exit code {server.returncode}"
                time.sleep(0.02)
                hosts = re.findall(r"(\w{8}):10(?:00|0A|14) 0{8}:0000 0A", pathlib.Path("/proc/net/tcp").read_text())
            return set(hosts)
        finally:
            server.terminate()


failures, old_executable = [], os.environ["TALLYDB_0_1_0"]
with tempfile.TemporaryDirectory(dir=WORK_DIRECTORY) as directory:
    hosts_path, node_directory = pathlib.Path(directory) / "hosts", pathlib.Path(directory) / "node"
    hosts_path.write_text("127.0.1.1 wallets\n")
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    try:
        subprocess.run([old_executable, "init", "--data-dir", node_directory, "--host", "wallets", "--port", "4096",
                        "--set=memory_budget_mb=64", "--set=log_segment_size_mb=4"], check=True, capture_output=True)
        new_executable = old_executable if IS_CONTROL else os.environ["TALLYDB"]
        for start_index, executable in enumerate([old_executable, new_executable, new_executable]):
            if (hosts := list_listen_hosts(executable, node_directory)) != {"0101007F"}:
                failures.append(f"start_index={start_index}: expected 127.0.1.1, actual={hosts}")
    finally:
        subprocess.run(["umount", "/etc/hosts"], check=True)
exit_with_failures(failures)
