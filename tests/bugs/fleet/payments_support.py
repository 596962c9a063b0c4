"""A fleet on loopback addresses, the manual's code blocks, and other functions that the scripts share."""
import base64
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg2

from audit_support import EXECUTABLE, PARENT_DIRECTORY, execute_sql, read_json_lines, run_command, wait_until
from process_support import terminate_process

IS_CONTROL = "--control" in sys.argv
ORCHESTRATOR_SCHEMA = """CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
    CREATE TABLE payments (id bigint PRIMARY KEY, account_id bigint NOT NULL, amount bigint NOT NULL)"""


def read_code_block(page, marker):
    """Returns the first code block of docs/page that contains marker. The checkout is the current directory."""
    block = next(text for text in re.findall(r"```\w+\n(.*?)```", Path("docs", page).read_text(), re.S) if marker in text)
    here_document = re.search(r"<<'SQL'\n(.*)\nSQL\n", block, re.S)
    return here_document[1] if here_document else block


def run_psql(connection, password, script):
    """Runs script statement by statement on the node of connection."""
    return subprocess.run(["psql", "-XAtq", "-h", connection.info.host, "-p", str(connection.info.port), "-U", "tallydb", "tallydb"],
                          input=script, text=True, capture_output=True, timeout=60, env={**os.environ, "PGPASSWORD": password})


def make_xa_gid(global_id, branch):
    return "_".join(["1", *(base64.b64encode(part.encode()).decode() for part in (global_id, branch))])


def prepare_branch(connection, gid, amount, account_id=1):
    execute_sql(connection, "BEGIN; UPDATE accounts SET balance = balance + %s WHERE id = %s; PREPARE TRANSACTION %s", [amount, account_id, gid])


@contextlib.contextmanager
def mount_volume(path):
    """Mounts the power-loss file system, and yields a function that sends it a command of tests/power_loss/README.md."""
    path.mkdir(parents=True, exist_ok=True)
    process = subprocess.Popen([Path(EXECUTABLE).with_name("power_loss_file_system"), path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_command(**command):
        print(json.dumps(command), file=process.stdin, flush=True)
        return json.loads(process.stdout.readline())

    try:
        send_command(command="get_statistics")
        yield send_command
    finally:
        process.stdin.close()
        process.wait(30)


class Fleet:
    """The groups wallets and merchants. Machine dbN has the address 127.0.0.N."""
    GROUPS = ("wallets", "merchants")

    def __init__(self, root, base_port, machine_count, settings):
        self.root, self.settings = root, {"memory_budget_mb": 256, **settings}
        self.machines = {f"db{number}": f"127.0.0.{number}" for number in range(1, machine_count + 1)}
        self.ports = {group: base_port + 30 * index for index, group in enumerate(self.GROUPS)}
        self.topology, self.secrets = root / "fleet.toml", root / "secrets"
        (root / "repositories").mkdir()
        self.write_topology()

    def write_topology(self):
        lines = ['data_directory = "nodes"', 'secrets_directory = "secrets"', "[settings]"]
        lines += [f"{name} = {json.dumps(value)}" for name, value in self.settings.items()]
        lines += ["[machines]", *(f'{name} = "{host}"' for name, host in self.machines.items()), "[groups]"]
        lines += [f'{group} = {{ port = {port}, machines = {json.dumps(list(self.machines))}, '
                  f'settings = {{ log_archive_directory = "{self.get_repository(group)}" }} }}' for group, port in self.ports.items()]
        self.topology.write_text("\n".join(lines) + "\n")

    def get_repository(self, group):
        return self.root / "repositories" / group

    def get_node_directory(self, group, machine="db1"):
        return self.root / "nodes" / f"{group}@{machine}"

    def run_fleet_command(self, command, *options, check=True):
        return run_command("fleet", command, "--topology", self.topology, *options, check=check)

    def start_machines(self, *options):
        for machine in self.machines:
            self.run_fleet_command("start", "--machine", machine, *options)

    def create_groups(self, account_count=1):
        """Each account has a balance of 1000."""
        self.run_fleet_command("init")
        self.start_machines("--create")
        for group in self.GROUPS:
            execute_sql(self.connect(group), f"{ORCHESTRATOR_SCHEMA}; INSERT INTO accounts SELECT i, 1000 FROM generate_series(1, {account_count}) i")

    def take_backups(self):
        for group in self.GROUPS:
            run_command("backup", "--data-dir", self.get_node_directory(group, self.get_primary_machine(group)), "--repository", self.get_repository(group))

    def restore_groups(self, source, point, copies_passwords=True):
        """Steps 2 and 3 of the runbook "Restore a fleet", without `fleet reconcile`."""
        self.secrets.mkdir(mode=0o700, exist_ok=True)
        (self.root / "nodes").mkdir(exist_ok=True)
        for group, port in self.ports.items():
            directory = self.get_node_directory(group)
            run_command("restore", "--repository", source.get_repository(group), "--to-point", point, "--data-dir", directory, "--host", "127.0.0.1", "--port", port)
            shutil.copy(directory / "group.pem", self.secrets / f"{group}.pem")
            if copies_passwords:
                shutil.copy(source.secrets / f"{group}.password", self.secrets)
        self.run_fleet_command("init")
        self.start_machines()

    def get_conninfo(self, group, user="tallydb", password=None):
        password = password or (self.secrets / f"{group}.password").read_text().strip()
        return f"host={','.join(self.machines.values())} port={self.ports[group]} user={user} password={password} dbname=tallydb gssencmode=disable"

    def connect(self, group, **login):
        connection = wait_until(lambda: psycopg2.connect(self.get_conninfo(group, **login), connect_timeout=2, target_session_attrs="read-write"))
        if connection is None:
            raise TimeoutError(f"no connection to group={group}")
        connection.autocommit = True
        return connection

    def get_primary_machine(self, group):
        with contextlib.closing(self.connect(group)) as connection:
            return "db" + connection.info.host.split(".")[-1]

    def get_balances(self):
        return [int(execute_sql(self.connect(group), "SELECT sum(balance) FROM accounts")[0][0]) for group in self.GROUPS]

    def signal_node(self, group, machine, signal_number):
        directory = self.get_node_directory(group, machine)
        with contextlib.suppress(OSError, IndexError, ValueError):
            pid = int((directory / "tallydb.pid").read_text().split()[0])
            if str(directory).encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                send_signal = terminate_process if signal_number == signal.SIGKILL else os.kill
                send_signal(pid, signal_number)

    def list_points(self, group):
        output = run_command("repository", "list", "--repository", self.get_repository(group), "--json").stdout
        return {point["name"]: point["index"] for point in json.loads(output)["points"]}

    def create_point(self, name):
        """Returns once each repository has the point."""
        self.run_fleet_command("restore-point", "--name", name, "--hold-ms", 5000)
        if not wait_until(lambda: all(name in self.list_points(group) for group in self.GROUPS)):
            raise TimeoutError(f"point name={name} was not archived")

    def reconcile_payments(self, *options):
        result = self.run_fleet_command("reconcile", *options, check=False)
        print(f"fleet reconcile {' '.join(map(str, options))}: exit code {result.returncode}\n{result.stdout}{result.stderr}", end="")
        return result


@contextlib.contextmanager
def open_fleet(base_port, machine_count=1, **settings):
    fleet = Fleet(Path(tempfile.mkdtemp(prefix="fleet-", dir=PARENT_DIRECTORY)), base_port, machine_count, settings)
    try:
        yield fleet
    finally:
        for group in fleet.GROUPS:
            for machine in fleet.machines:
                fleet.signal_node(group, machine, signal.SIGKILL)
        if not os.environ.get("AUDIT_KEEP_DATA"):
            shutil.rmtree(fleet.root)


def start_stream(group, connection, *options):
    """Starts `log dump --follow --from-now`, and returns the path of its output once it has printed a line."""
    path = group.root / "stream"
    group.start_process(["log", "dump", "--follow", "--from-now", "--dir", group.directory, *options], path)
    execute_sql(connection, "CREATE TABLE IF NOT EXISTS heartbeats (id bigserial PRIMARY KEY)")
    if not wait_until(lambda: execute_sql(connection, "INSERT INTO heartbeats DEFAULT VALUES") and read_json_lines(path)):
        raise TimeoutError(f"path={path} has no line")
    return path


def list_committed_rows(lines, table, after_index):
    return [row for line in lines if line["type"] in ("commit", "commit_prepared") and line["index"] > after_index
            for row in line["rows"] if row["table"] == table]


def take_volume_snapshot(group):
    """Returns a function that returns all nodes to their current files."""
    def run_while_stopped(action):
        for index in range(group.node_count):
            group.stop_node(index)
        action()
        group.start_group()

    def restore_files():
        shutil.rmtree(group.directory)
        path.rename(group.directory)
        if group.node_count == 1:
            group.confirm_node(0)

    path = group.root / "snapshot"
    run_while_stopped(lambda: shutil.copytree(group.directory, path))
    return lambda: run_while_stopped(restore_files)
