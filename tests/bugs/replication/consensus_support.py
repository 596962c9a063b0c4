"""Runs nodes from `tallydb init` as separate processes, in a network and mount namespace of their own.

Requires root, unshare, ip and nft. Node i runs with group id BASE_GROUP_ID + i, so that nft can drop its packets.
"""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg2

from support.server_node import PASSWORD, ServerNode, execute_sql, open_connection

EXECUTABLE = os.path.abspath(os.environ.get("TALLYDB", "build/tallydb"))
IS_CONTROL = "--control" in sys.argv
BASE_GROUP_ID = 61000
failures = []

if not os.environ.get("CONSENSUS_HAS_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv],
               {**os.environ, "CONSENSUS_HAS_NAMESPACE": "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated by SIGTERM"))


def check_equal(description, actual, expected):
    is_equal = actual == expected
    print(f"{'ok  ' if is_equal else 'FAIL'} {description}: expected {expected!r:.300}, got {actual!r:.300}", flush=True)
    if not is_equal:
        failures.append(description)


def exit_with_result():
    sys.exit(1 if failures else 0)


def wait_until(predicate, timeout_seconds=30, ignored_errors=(psycopg2.Error,)):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(*ignored_errors):
            if result := predicate():
                return result
        time.sleep(0.05)
    return None


def require_result(result, description):
    """Exits with 2, which is not a find, if a step of the setup has no result."""
    if not result:
        print(f"setup error: {description}", flush=True)
        sys.exit(2)
    return result


def run_command(*arguments, check=True, timeout_seconds=120, executable=EXECUTABLE):
    result = subprocess.run([executable, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_seconds)
    if check:
        require_result(result.returncode == 0, f"arguments={arguments}: {result.stdout} {result.stderr}")
    return result


class Group:
    def __init__(self, root, settings, assigns_group_ids):
        self.assigns_group_ids = assigns_group_ids
        self.root, self.nodes, self.credentials_path = root, [], root / "group.pem"
        self.settings = ["memory_budget_mb=256", "sql_thread_count=2", "busy_poll_us=0", *settings]

    def create_node(self):
        node = ServerNode(self, len(self.nodes))
        if self.assigns_group_ids:
            node.group_id = BASE_GROUP_ID + node.index
        self.nodes.append(node)
        return node

    def found_group(self, nodes):
        """Follows "Create a group" of deployment.md."""
        (self.root / "password").write_text(PASSWORD + "\n")
        founder, others = nodes[0], nodes[1:]
        options = ["--found-with", ",".join(node.peer_address for node in others)] if others else []
        founder.initialize_directory("--password-file", self.root / "password", *options)
        shutil.copy(founder.directory / "group.pem", self.credentials_path)
        founder.start_server()
        for node in others:
            node.initialize_joining_node([founder])
            node.start_server()
        self.wait_for_nodes(nodes)

    def wait_for_nodes(self, nodes):
        for node in nodes:
            require_result(wait_until(lambda: node.query_rows("SELECT 1")), f"node{node.index} does not answer")

    def add_node(self, peer, *options):
        node = self.create_node()
        node.initialize_joining_node([peer], *options)
        node.start_server()
        run_command("member", "add", "--data-dir", node.directory, *options)
        return node

    def try_connect(self, timeout_seconds=30, nodes=None):
        return wait_until(lambda: open_connection(nodes or self.nodes, "read-write"), timeout_seconds)

    def connect(self, nodes=None):
        return require_result(self.try_connect(nodes=nodes), "no primary")

    def commit_sql(self, statement, nodes=None):
        with contextlib.closing(self.connect(nodes)) as connection:
            return execute_sql(connection, statement)

    def find_primary(self):
        with contextlib.closing(self.connect()) as connection:
            return next(node for node in self.nodes if node.is_running()
                        and (node.host, node.sql_port) == (connection.info.host, connection.info.port))

    def run_administration(self, node, *arguments, check=True):
        return run_command(*arguments, "--peer", node.peer_address, "--credentials", self.credentials_path, check=check)

    def promote_node(self, node):
        require_result(wait_until(lambda: self.run_administration(node, "promote", check=False).returncode == 0),
                       f"cannot promote node{node.index}")

    def get_status_text(self, node):
        result = self.run_administration(node, "status", check=False)
        return (result.stdout + result.stderr).strip()

    def get_primary_report(self, node):
        """Returns the primary's part of `tallydb status --json`, or None."""
        def find_report(value):
            if isinstance(value, dict) and value.get("role") == "primary" and "members" in value:
                return value
            children = value.values() if isinstance(value, dict) else value if isinstance(value, list) else []
            return next(filter(None, map(find_report, children)), None)
        output = self.run_administration(node, "status", "--json", check=False).stdout
        return find_report(json.loads(output or "null"))

    def list_members(self, node):
        """Returns sorted (peer address, role) pairs."""
        report = self.get_primary_report(node) or {"members": []}
        return sorted((member["peer_address"], member["role"]) for member in report["members"])

    def wait_for_old_disk_tolerance(self, node, timeout_seconds=30):
        return wait_until(lambda: (self.get_primary_report(node) or {}).get("tolerates_old_disk"), timeout_seconds)

    def add_packet_rules(self, rules, replaces_rules=False):
        script = "add table ip faults\nadd chain ip faults output { type filter hook output priority 0; }\n"
        # The socket of a killed process has no group id, and would retransmit its data through the partition.
        script += ("add chain ip faults orphans\nflush chain ip faults orphans\n"
                   "add rule ip faults orphans meta skgid >= 0 return\nadd rule ip faults orphans drop\n")
        script += "flush chain ip faults output\n" if replaces_rules else ""
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=script + "".join(f"add rule ip faults output {rule}\n" for rule in rules))

    def drop_messages(self, pairs, replaces_rules=False):
        """Drops the peer messages of each (sender, recipient). The sender needs a group_id."""
        rules = [f"meta skgid {BASE_GROUP_ID + sender.index} tcp dport {recipient.sql_port + 10} drop" for sender, recipient in pairs]
        self.add_packet_rules(rules + [f"tcp dport {recipient.sql_port + 10} jump orphans" for _, recipient in pairs], replaces_rules)

    def isolate_nodes(self, nodes, replaces_rules=False):
        others = [node for node in self.nodes if node not in nodes]
        self.drop_messages([pair for first in nodes for second in others for pair in ((first, second), (second, first))],
                           replaces_rules)

    def replace_partition(self, nodes):
        self.isolate_nodes(nodes, replaces_rules=True)

    def heal_network(self):
        self.add_packet_rules([], replaces_rules=True)


def corrupt_log_entry(node, marker):
    """Inverts one byte of the log entry that holds the bytes of marker."""
    for path in sorted((node.directory / "log").iterdir()):
        if (offset := path.read_bytes().find(marker)) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 0xFF]), offset)
            return
    require_result(False, f"marker={marker!r} is not in the log of node{node.index}")


@contextlib.contextmanager
def open_group(node_count, settings=(), assigns_group_ids=True):
    group = Group(Path(tempfile.mkdtemp(prefix="data-", dir=os.environ.get("AUDIT_DIRECTORY"))), settings, assigns_group_ids)
    try:
        if node_count:
            group.found_group([group.create_node() for _ in range(node_count)])
        yield group
    finally:
        for node in group.nodes:
            node.stop_server()
            if node.disk:
                node.disk.process.communicate(timeout=30)
        if os.environ.get("AUDIT_KEEP_DATA"):
            print(f"kept {group.root}")
        else:
            shutil.rmtree(group.root)


def limit_peer_bandwidth(nodes, rate):
    """Limits the traffic to the peer ports of nodes, together, to rate (in the notation of tc), with a short queue."""
    commands = ["ip link set lo mtu 1500 gso_max_size 16384", "tc qdisc add dev lo root handle 1: htb",
                f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 60000",
                "tc qdisc add dev lo parent 1:1 bfifo limit 256kb"]
    commands += [f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {node.sql_port + 10} 0xffff flowid 1:1"
                 for node in nodes]
    for command in commands:
        subprocess.run(command.split(), check=True)


def read_payment_notes(node, timeout_seconds=10):
    """Returns the sorted notes of the table payments, or None if the node does not answer."""
    rows = wait_until(lambda: node.query_rows("SELECT coalesce(array_agg(note ORDER BY note), '{}') FROM payments"), timeout_seconds)
    return rows and rows[0][0]


def create_payments_table(group):
    group.commit_sql("CREATE TABLE payments (note text); CREATE TABLE filler (id int)")
    for node in group.nodes:
        require_result(read_payment_notes(node) == [], f"node{node.index} lacks the table")
    time.sleep(2)  # Each node stores the membership in its durable point.


def commit_payment(group, note, nodes=None):
    """Later entries follow, so that damage to this one does not resemble a torn write."""
    group.commit_sql(f"INSERT INTO payments VALUES ('{note}')", nodes)
    for _ in range(3):
        group.commit_sql("INSERT INTO filler VALUES (1)", nodes)


def copy_stopped_node(group, node):
    node.stop_server(signal.SIGTERM)
    path = node.copy_directory()
    node.start_server()
    group.wait_for_nodes([node])
    return path


def start_primary_with_cold_rows(group, row_count, connection_count):
    """Returns a primary on a PowerLossDisk, and connections to it. Empty caches stand in for data that exceeds the memory."""
    nodes = [group.create_node() for _ in range(4)]
    primary = nodes[0]
    primary.mount_faulty_disk()
    group.found_group(nodes)
    group.commit_sql("CREATE TABLE events (id int); CREATE TABLE accounts (id int PRIMARY KEY, balance int, owner text)")
    group.commit_sql(f"INSERT INTO accounts SELECT id, 100, md5(id::text) FROM generate_series(1, {row_count}) id")
    primary.stop_server(signal.SIGTERM)
    primary.start_server()
    group.promote_node(primary)
    connections = [group.connect() for _ in range(connection_count)]
    for connection in connections:
        execute_sql(connection, "INSERT INTO events VALUES (0); UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    time.sleep(1)
    return primary, connections
