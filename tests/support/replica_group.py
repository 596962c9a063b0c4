"""A local replica group of real server processes, controlled through the public commands."""

import contextlib
import json
import os
import re
import select
import shlex
import signal
import subprocess
from pathlib import Path

import psycopg

from support.commands import run_command
from support.paths import TALLYDB_EXECUTABLE
from support.ports import PortBlock
from support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

HOST = "127.0.0.1"
DEFAULT_SETTINGS = {"memory_budget_mb": 256, "log_segment_size_mb": 4}


def query_value(connection, statement, parameters=None):
    """Returns the first column of the first row."""
    return connection.execute(statement, parameters).fetchone()[0]


class Node:
    """One server of a ReplicaGroup."""

    def __init__(self, group, index):
        self.group = group
        self.index = index
        self.data_directory = group.directory / f"node{index}"
        self.sql_port = group.base_port + index
        self.last_pid = None  # Lets a test signal a node whose disk hangs.

    def __repr__(self):
        return f"node{self.index}"

    def get_pid(self):
        """Returns the id of the node's process, or None if the node is down."""
        if not self._is_last_pid_running():
            with contextlib.suppress(OSError, ValueError):
                self.last_pid = int((self.data_directory / "tallydb.pid").read_text())
        return self.last_pid if self._is_last_pid_running() else None

    def _is_last_pid_running(self):
        try:
            command_line = Path(f"/proc/{self.last_pid}/cmdline").read_bytes().split(b"\0")
        except OSError:
            return False
        return os.fsencode(self.data_directory) in command_line

    def get_memory_mb(self, field):
        """Returns a field of the process status, such as VmHWM."""
        status = Path(f"/proc/{self.get_pid()}/status").read_text()
        return int(re.search(rf"{field}:\s+(\d+) kB", status)[1]) // 1024

    def send_signal(self, signal_number):
        """Signals the node's process. Does nothing if the node is down."""
        signal_nodes([self], signal_number)

    def kill(self):
        """Sends SIGKILL and waits for the exit."""
        terminate_nodes([self], signal.SIGKILL)

    def stop(self):
        """Sends SIGTERM and waits for the exit."""
        terminate_nodes([self], signal.SIGTERM)

    @contextlib.contextmanager
    def run_alone(self, **options):
        """Runs this node's server, and no other, during the block."""
        command = [self.group.executable, "server", "--data-dir", self.data_directory]
        with subprocess.Popen(command, **options) as process:
            try:
                yield
            finally:
                process.terminate()

    def confirm_directory(self):
        run_command(self.group.executable, "member", "confirm", "--data-dir", self.data_directory)

    def pause(self):
        self.send_signal(signal.SIGSTOP)

    def is_paused(self):
        """`pause` returns before the threads have stopped."""
        paths = Path(f"/proc/{self.get_pid()}/task").glob("*/stat")
        return all(path.read_text().rpartition(")")[2].split()[0] == "T" for path in paths)

    def resume(self):
        self.send_signal(signal.SIGCONT)

    def connect(self, **options):
        """Connects to this node, whatever its role."""
        return self.group.connect(**{
            "host": HOST, "port": self.sql_port, "target_session_attrs": "any", **options})

    def is_primary(self):
        try:
            with self.connect(connect_timeout=2) as connection:
                return not query_value(connection, "SELECT pg_is_in_recovery()")
        except psycopg.OperationalError:
            return False

    def dump_log(self):
        """Returns the lines of `tallydb log dump --json` as dictionaries."""
        return [json.loads(line) for line in self.iterate_log_lines()]

    def iterate_log_lines(self):
        command = [self.group.executable, "log", "dump", "--data-dir", self.data_directory, "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=1 << 20) as process:
            yield from process.stdout
        assert process.returncode == 0, f"log dump of {self} exited with {process.returncode}"

    def verify(self):
        """Asserts that `tallydb verify` passes. The node must be down."""
        run_command(self.group.executable, "verify", "--data-dir", self.data_directory)


def signal_nodes(nodes, signal_number):
    """Signals each running node, and returns the ids of the signaled processes."""
    signaled_pids = []
    for pid in [pid for node in nodes if (pid := node.get_pid())]:
        try:
            os.kill(pid, signal_number)
            signaled_pids.append(pid)
        except ProcessLookupError:
            pass
    return signaled_pids


def wait_for_exit(pid):
    """Waits until every thread of process `pid` has exited."""
    try:
        descriptor = os.pidfd_open(pid)
    except ProcessLookupError:
        return
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    has_exited = poller.poll(DEFAULT_TIMEOUT_SECONDS * 1000)
    os.close(descriptor)
    assert has_exited, f"pid={pid} did not exit within {DEFAULT_TIMEOUT_SECONDS} s"


def terminate_nodes(nodes, signal_number):
    """Signals all `nodes` first, then waits for their exits."""
    for pid in signal_nodes(nodes, signal_number):
        wait_for_exit(pid)


class ReplicaGroup:
    """A group in `directory`. `settings` become `--set KEY=VALUE` arguments. Call `start`, then `close`."""

    def __init__(self, directory, node_count=4, executable=TALLYDB_EXECUTABLE, zone_count=None, **settings):
        self.zone_count = zone_count
        self.executable = executable
        self.directory = Path(directory).resolve()
        self.settings = {**DEFAULT_SETTINGS, **settings}
        self._ports = PortBlock()
        self.base_port = self._ports.base_port
        self.nodes = [Node(self, index) for index in range(node_count)]

    @property
    def full_nodes(self):
        """The nodes that have tables. `cluster start --zones` makes nodes 4 and 5 log-only."""
        return self.nodes[:4] if self.zone_count else self.nodes

    def start(self, **options):
        """Runs `cluster start`: creates the group if necessary and starts each node that is down."""
        layout = ["--zones", self.zone_count] if self.zone_count else ["--nodes", len(self.nodes)]
        arguments = ["--dir", self.directory, *layout, "--base-port", self.base_port]
        for key, value in self.settings.items():
            arguments += ["--set", f"{key}={str(value).lower() if isinstance(value, bool) else value}"]
        return run_command(self.executable, "cluster", "start", *arguments, **options)

    def stop(self):
        run_command(self.executable, "cluster", "stop", "--dir", self.directory)

    def kill(self):
        terminate_nodes(self.nodes, signal.SIGKILL)

    def close(self):
        self.kill()
        self._ports.close()

    def get_status(self):
        result = run_command(self.executable, "cluster", "status", "--dir", self.directory, "--json")
        return json.loads(result.stdout)

    def get_node_status(self, node):
        return self.get_status()["nodes"][node.index]

    def promote_node(self, node, **options):
        return run_command(
            self.executable, "promote", "--dir", self.directory, "--node", node.index, **options)

    def remove_node(self, node):
        run_command(self.executable, "member", "remove", "--dir", self.directory, "--node", node.index,
                    "--timeout", 20)

    def wait_for_voters(self):
        """Waits until the members are exactly the group's nodes, each an active voter."""
        def are_all_voters():
            reports = self.get_status()["nodes"]
            expected_members = {(report.get("node_id"), "voter", True) for report in reports}
            return any(expected_members == {(member["node_id"], member["role"], member["is_active"])
                                            for member in report["members"]}
                       for report in reports if report["role"] == "primary")

        wait_until(are_all_voters, "every node is an active voter")

    def get_client_variables(self):
        """Returns the variables of client.env, except its timeout, which a test's load can exceed."""
        words = shlex.split((self.directory / "client.env").read_text(), comments=True)
        return dict(word.split("=", 1) for word in words
                    if word != "export" and not word.startswith("PGCONNECT_TIMEOUT="))

    def get_environment(self):
        """Returns an environment in which libpq programs connect to the primary."""
        return {**os.environ, **self.get_client_variables()}

    def get_connection_options(self):
        """Returns the libpq keywords that connect to the primary."""
        variables = self.get_client_variables()
        return {"host": variables["PGHOST"], "port": variables["PGPORT"], "user": variables["PGUSER"],
                "password": variables["PGPASSWORD"], "dbname": variables["PGDATABASE"],
                "target_session_attrs": variables["PGTARGETSESSIONATTRS"]}

    def connect(self, **options):
        """Returns a psycopg 3 connection to the primary, in autocommit mode unless `options` differ."""
        return psycopg.connect(
            **{**self.get_connection_options(), "autocommit": True, "connect_timeout": 10, **options})

    def wait_for_primary(self, excluded_nodes=()):
        """Returns the primary among the nodes that are not in `excluded_nodes`."""
        candidates = [node for node in self.full_nodes if node not in excluded_nodes]
        return wait_until(lambda: next((node for node in candidates if node.is_primary()), None),
                          f"one of {candidates} is the primary")

    def get_replicas(self):
        primary = self.wait_for_primary()
        return [node for node in self.full_nodes if node is not primary]

    def wait_for_replicas(self, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
        """Waits until every node has applied what the primary has applied at the time of the call."""
        def get_applied_index(node):
            with node.connect() as connection:
                return query_value(connection, "SELECT tallydb_applied_index()")

        primary_index = wait_until(lambda: get_applied_index(self.wait_for_primary()), "the primary answers",
                                   ignored_errors=psycopg.OperationalError)
        for node in self.full_nodes:
            wait_until(lambda: get_applied_index(node) >= primary_index,
                       f"{node} has applied index {primary_index}", timeout_seconds, psycopg.OperationalError)
