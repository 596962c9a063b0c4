"""Shared functions of the scripts. TALLYDB names the binary, AUDIT_DIRECTORY the parent of the data
directories, and AUDIT_BASE_PORT overrides the first port of a script."""
import contextlib
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import psycopg2

from process_support import terminate_process

EXECUTABLE = os.environ.get("TALLYDB", "build/tallydb")
PARENT_DIRECTORY = os.environ.get("AUDIT_DIRECTORY")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated by SIGTERM"))
failures = []


def check_equal(description, actual, expected):
    is_equal = actual == expected
    print(f"{'ok  ' if is_equal else 'FAIL'} {description}: expected {expected!r:.300}, got {actual!r:.300}", flush=True)
    if not is_equal:
        failures.append(description)


def exit_with_result():
    sys.exit(1 if failures else 0)


def run_command(*arguments, check=True, timeout_seconds=120):
    result = subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_seconds)
    if check and result.returncode != 0:
        raise RuntimeError(f"arguments={arguments} failed: {result.stdout} {result.stderr}")
    return result


def wait_until(predicate, timeout_seconds=30):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg2.Error, OSError):
            if result := predicate():
                return result
        time.sleep(0.02)
    return None


def execute_sql(connection, statement, parameters=None):
    """Returns the rows, or the row count of a statement without a result."""
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else cursor.rowcount


def try_sql(connection, statement, parameters=None):
    """As execute_sql, but returns the SQLSTATE of an error."""
    try:
        return execute_sql(connection, statement, parameters)
    except psycopg2.Error as error:
        return error.pgcode or "disconnected"


def open_connection(ports, password, session_attributes="any"):
    connection = psycopg2.connect(
        host=",".join("127.0.0.1" for _ in ports), port=",".join(map(str, ports)), user="tallydb", password=password,
        dbname="tallydb", connect_timeout=2, target_session_attrs=session_attributes, sslmode="disable", gssencmode="disable")
    connection.autocommit = True
    return connection


class Group:
    def __init__(self, directory, base_port, node_count, settings):
        self.root, self.directory = directory, directory / "group"
        self.base_port, self.node_count, self.settings = base_port, node_count, settings
        self.processes = []

    def start_group(self):
        options = [word for setting in self.settings for word in ("--set", setting.format(root=self.root))]
        run_command("cluster", "start", "--dir", self.directory, "--base-port", self.base_port, "--nodes", self.node_count, *options)
        self.password = (self.directory / "password").read_text().strip()

    def start_process(self, arguments, output_path, environment=None):
        with open(output_path, "ab") as output, open(f"{output_path}.stderr" if arguments[0] == "log" else output_path, "ab") as errors:
            process = subprocess.Popen([EXECUTABLE, *map(str, arguments)], stdout=output, stderr=errors,
                                       env={**os.environ, **(environment or {})})
        self.processes.append(process)
        return process

    def get_node_directory(self, index):
        return self.directory / f"node{index}"

    def confirm_node(self, index):
        run_command("member", "confirm", "--data-dir", self.get_node_directory(index))

    def start_node(self, index, environment=None):
        return self.start_process(["server", "--data-dir", self.get_node_directory(index)], self.directory / f"node{index}.log", environment)

    def get_pid(self, index):
        """Returns None unless the pid file names a running server of this node's directory."""
        directory = self.get_node_directory(index)
        for process in self.processes:
            if process.args[1:] == ["server", "--data-dir", str(directory)] and process.poll() is None:
                return process.pid
        with contextlib.suppress(OSError, IndexError, ValueError):
            pid = int((directory / "tallydb.pid").read_text().split()[0])
            if str(directory).encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                return pid
        return None

    def stop_node(self, index, signal_number=signal.SIGKILL):
        if pid := self.get_pid(index):
            terminate_process(pid, signal_number)
            for process in self.processes:
                process.poll()

    def connect(self, index=None, timeout_seconds=30):
        indexes = range(self.node_count) if index is None else [index]
        connection = wait_until(lambda: open_connection([self.base_port + i for i in indexes], self.password,
                                                        "read-write" if index is None else "any"), timeout_seconds)
        if connection is None:
            raise TimeoutError(f"no connection to node index={index} in timeout_seconds={timeout_seconds}")
        return connection

    def get_primary_index(self):
        with contextlib.closing(self.connect()) as connection:
            return connection.info.port - self.base_port

    def get_metrics(self, index):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://127.0.0.1:{self.base_port + 20 + index}/metrics", timeout=30).read().decode()
        return {line.rsplit(" ", 1)[0].removeprefix("tallydb_"): float(line.rsplit(" ", 1)[1])
                for line in text.splitlines() if line and line[0] != "#"}

    def get_memory_mb(self, index, field="RssAnon"):
        lines = Path(f"/proc/{self.get_pid(index)}/status").read_text().splitlines()
        return next(int(line.split()[1]) // 1024 for line in lines if line.startswith(field))

    def stop_group(self):
        for process in self.processes:
            process.kill()
            process.wait()
        for index in range(10):
            self.stop_node(index)


@contextlib.contextmanager
def open_group(base_port, node_count=4, settings=("memory_budget_mb=256",), should_start=True):
    directory = Path(tempfile.mkdtemp(prefix="data-", dir=PARENT_DIRECTORY))
    group = Group(directory, int(os.environ.get("AUDIT_BASE_PORT", base_port)), node_count, settings)
    try:
        if should_start:
            group.start_group()
        yield group
    finally:
        group.stop_group()
        if not os.environ.get("AUDIT_KEEP_DATA"):
            shutil.rmtree(directory)


def read_json_lines(path):
    """Ignores a last line that is still being written."""
    return [json.loads(line) for line in Path(path).read_text().split("\n")[:-1]]


def wait_for_stream(connection, path):
    """Commits a marker row, and returns the lines of the change stream in path once they include it."""
    marker = str(time.time_ns())
    execute_sql(connection, "CREATE TABLE IF NOT EXISTS markers (id text PRIMARY KEY); INSERT INTO markers VALUES (%s)", [marker])
    return wait_until(lambda: marker in Path(path).read_text() and read_json_lines(path), 20)


def make_row_contended(connect, table, condition, assignment):
    """Commits two writes while another is queued. The row stays contended until the returned connection closes."""
    holder = connect()
    execute_sql(holder, f"BEGIN; SELECT 1 FROM {table} WHERE {condition} FOR KEY SHARE")
    statement = f"UPDATE {table} SET {assignment} WHERE {condition} RETURNING 1"
    with contextlib.closing(connect()) as first, contextlib.closing(connect()) as second:
        for _ in range(2):
            execute_sql(first, f"BEGIN; {statement}")
            waiter = threading.Thread(target=execute_sql, args=(second, statement))
            waiter.start()
            time.sleep(0.05)
            execute_sql(first, "COMMIT")
            waiter.join()
    return holder


@contextlib.contextmanager
def open_database(base_port, settings=()):
    """Yields a connect function of a one-node group, or of the local PostgreSQL oracle at AUDIT_ORACLE_PORT."""
    if port := os.environ.get("AUDIT_ORACLE_PORT"):
        yield lambda: open_connection([port], "")
    else:
        with open_group(base_port, 1, ["memory_budget_mb=256", *settings, *os.environ.get("AUDIT_SETTINGS", "").split()]) as group:
            yield group.connect
