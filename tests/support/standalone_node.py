"""One `tallydb server` process that no `cluster` directory describes, such as a restored node."""

import subprocess

import psycopg

from support.commands import run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.ports import PortBlock
from support.replica_group import DEFAULT_SETTINGS, HOST
from support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


class StandaloneNode:
    """Owns a block of ports and, after `start`, a process. Use it as a context manager."""

    def __init__(self, data_directory, password):
        self.data_directory = data_directory
        self._password = password
        self._ports = PortBlock()
        self._process = None

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill()
        self._ports.close()

    def create(self, command, *arguments, **options):
        """Runs `tallydb init` or `tallydb restore` for this node."""
        settings = [f"--set={key}={value}" for key, value in DEFAULT_SETTINGS.items()]
        return run_tallydb(
            command,
            "--data-dir",
            self.data_directory,
            "--port",
            self._ports.base_port,
            *settings,
            *arguments,
            **options,
        )

    def start(self):
        """Returns a connection, once the node accepts commits."""
        self._process = subprocess.Popen([TALLYDB_EXECUTABLE, "server", "--data-dir", self.data_directory])
        return wait_until(self.connect, "the node is the primary", ignored_errors=psycopg.OperationalError)

    def connect(self):
        assert self._process.poll() is None, f"the server exited with {self._process.returncode}"
        return psycopg.connect(
            host=HOST,
            port=self._ports.base_port,
            user="tallydb",
            dbname="tallydb",
            password=self._password,
            target_session_attrs="read-write",
            autocommit=True,
        )

    def kill(self):
        if self._process:
            self._process.kill()
            self._process.wait()

    def stop_and_verify(self):
        self._process.terminate()
        assert self._process.wait(DEFAULT_TIMEOUT_SECONDS) == 0
        run_tallydb("verify", "--data-dir", self.data_directory)
