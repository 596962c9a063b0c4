"""A node that a test creates with `tallydb init` or `tallydb restore`, and runs as a child process."""

import contextlib
import json
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import psycopg2

from support.commands import run_command
from support.paths import TALLYDB_EXECUTABLE
from support.power_loss_disk import PowerLossDisk

PASSWORD = "generated-" + "0" * 32


def execute_sql(connection, statement, parameters=None):
    """Returns the rows, or the row count of a statement without a result."""
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else cursor.rowcount


def open_connection(nodes, session_attributes="any", user="tallydb", password=PASSWORD):
    """Returns a psycopg2 connection in autocommit mode."""
    connection = psycopg2.connect(
        host=",".join(node.host for node in nodes), port=",".join(str(node.sql_port) for node in nodes),
        user=user, password=password, dbname="tallydb", connect_timeout=2,
        target_session_attrs=session_attributes, sslmode="disable", gssencmode="disable")
    connection.autocommit = True
    return connection


class ServerNode:
    """`group` has the directory `root`, the KEY=VALUE list `settings`, and `credentials_path`."""

    STOP_TIMEOUT_SECONDS = 30

    def __init__(self, group, index):
        self.group, self.index = group, index
        self.directory, self.log_path = group.root / f"node{index}", group.root / f"node{index}.log"
        self.host, self.sql_port = "127.0.0.1", 20000 + 100 * index
        self.executable = str(TALLYDB_EXECUTABLE)
        self.command_prefix = []  # A program that runs the executable, such as nsenter.
        self.group_id = None  # The Unix group of the server, by which nft can match its packets.
        self.process = None
        self.disk = None

    @property
    def peer_address(self):
        return f"{self.host}:{self.sql_port + 10}"

    def mount_faulty_disk(self):
        """Call before the initialization. Clears group_id, because FUSE admits only the mounting group."""
        self.disk, self.group_id = PowerLossDisk(self.directory), None
        self.directory /= "node"

    def send_disk_command(self, command, **fields):
        """Does nothing without mount_faulty_disk."""
        return self.disk and self.disk.send_command(command, **fields)

    def initialize_directory(self, *options):
        settings = [word for setting in self.group.settings for word in ("--set", setting)]
        run_command(*self.command_prefix, self.executable, "init", "--data-dir", self.directory,
                    "--host", self.host, "--port", self.sql_port, *options, *settings, timeout_seconds=90)

    def initialize_joining_node(self, peers, *options):
        self.initialize_directory("--join", ",".join(peer.peer_address for peer in peers),
                                  "--credentials", self.group.credentials_path, *options)

    def start_server(self):
        command = [*self.command_prefix, self.executable, "server", "--data-dir", self.directory]
        with open(self.log_path, "ab") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output, group=self.group_id)

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number):
        if self.process:
            self.process.send_signal(signal_number)

    def stop_server(self, signal_number=signal.SIGKILL, clears_disk_faults=True):
        """Returns the exit code, or None if the server was not started."""
        process, self.process = self.process, None
        if process is None:
            return None
        process.send_signal(signal_number)
        if clears_disk_faults:
            self.send_disk_command("clear_rules", fails_held_requests=True)
        return process.wait(self.STOP_TIMEOUT_SECONDS)

    def cut_power(self, seed=None):
        """Discards every unsynced change or, with `seed`, a random subset."""
        self.stop_server()
        time.sleep(0.1)
        if self.disk:
            self.disk.cut_power(seed)

    def update_settings(self, **settings):
        path = self.directory / "tallydb.toml"
        lines = [line for line in path.read_text().splitlines() if line.split("=")[0].strip() not in settings]
        lines += [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
        path.write_text("\n".join(lines) + "\n")

    def change_port(self, sql_port):
        self.sql_port = sql_port
        self.update_settings(sql_address=f"{self.host}:{sql_port}", peer_address=self.peer_address,
                             http_address=f"{self.host}:{sql_port + 20}")

    def copy_directory(self):
        """Returns the path of a copy. The server must be stopped or paused."""
        path = Path(tempfile.mkdtemp(prefix=f"copy{self.index}-", dir=self.group.root)) / "node"
        shutil.copytree(self.directory, path)
        return path

    def restore_directory(self, path):
        shutil.rmtree(self.directory, ignore_errors=True)
        shutil.copytree(path, self.directory)

    def confirm_directory(self):
        run_command(*self.command_prefix, self.executable, "member", "confirm", "--data-dir", self.directory)

    def get_metrics(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://{self.host}:{self.sql_port + 20}/metrics", timeout=5).read().decode()
        return {line.rsplit(" ", 1)[0].removeprefix("tallydb_"): float(line.rsplit(" ", 1)[1])
                for line in text.splitlines() if line and line[0] != "#"}

    def query_rows(self, statement):
        with contextlib.closing(open_connection([self])) as connection:
            return execute_sql(connection, statement)
