"""A private PostgreSQL server, the reference for differential and client tests."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import psycopg

from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY
from support.ports import PortBlock

USER = "postgres"
PASSWORD = "test-password"


class PostgresqlServer:
    """Has the connection methods of ReplicaGroup. Uses byte order, C.UTF-8 letters, UTC and SCRAM-SHA-256."""

    def __init__(self, bin_directory=POSTGRESQL_BIN_DIRECTORY):
        self._bin_directory = bin_directory
        self._ports = PortBlock()
        self.port = self._ports.base_port
        self.directory = Path(tempfile.mkdtemp(prefix="tallydb-postgresql-"))
        self._data_directory = self.directory / "data"
        # PostgreSQL refuses to run as root.
        self._system_user = "nobody" if os.geteuid() == 0 else None

    def start(self, extra_options=""):
        if self._system_user:
            shutil.chown(self.directory, self._system_user)
        password_path = self.directory / "password"
        password_path.write_text(PASSWORD)
        self._run_program("initdb", "--username", USER, "--pwfile", password_path, "--auth", "scram-sha-256",
                          "--locale", "C", "--lc-ctype", "C.UTF-8", "--encoding", "UTF8", "--no-sync")
        self._run_program("pg_ctl", "start", "--wait", "--log", self.directory / "server.log", "-o",
                          f"-p {self.port} -h 127.0.0.1 -k '' -c fsync=off -c timezone=UTC "
                          f"-c max_prepared_transactions=100 -c deadlock_timeout=50ms {extra_options}")

    @contextlib.contextmanager
    def stop_temporarily(self, mode="fast"):
        """Yields the data directory of the stopped server."""
        self._run_program("pg_ctl", "stop", "--mode", mode)
        yield self._data_directory
        self._run_program("pg_ctl", "restart", "--wait", "--log", self.directory / "server.log")

    def close(self):
        self._run_program("pg_ctl", "stop", "--mode", "immediate", check=False)
        shutil.rmtree(self.directory)
        self._ports.close()

    def get_environment(self):
        return {**os.environ, "PGHOST": "127.0.0.1", "PGPORT": str(self.port), "PGUSER": USER,
                "PGPASSWORD": PASSWORD, "PGDATABASE": "postgres"}

    def get_connection_options(self):
        return {"host": "127.0.0.1", "port": self.port, "user": USER, "password": PASSWORD,
                "dbname": "postgres"}

    def connect(self, **options):
        return psycopg.connect(**{**self.get_connection_options(), "autocommit": True, **options})

    def _run_program(self, program, *arguments, **options):
        run_command(self._bin_directory / program, "-D", self._data_directory, *arguments,
                    user=self._system_user, cwd=self.directory, **options)
