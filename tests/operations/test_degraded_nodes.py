"""A primary that is alive but cannot serve, and resources that hang."""

import contextlib
import fcntl
import os
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest

from operations.node_service import start_server, stop_server
from support.commands import run_command, run_tallydb
from support.http_endpoints import fetch_metrics
from support.paths import TALLYDB_EXECUTABLE
from support.power_loss_disk import PowerLossDisk
from support.proxy_process import ProxyProcess
from support.replica_group import ReplicaGroup, query_value
from support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def insert_event(group):
    with group.connect() as connection:
        return connection.execute("INSERT INTO events DEFAULT VALUES")


@pytest.mark.parametrize("degrade_disk", [
    pytest.param(lambda disk: disk.add_rule("delay", ["sync"], delay_ms=500), id="slow"),
    pytest.param(lambda disk: disk.set_free_size(100 << 20), id="full")])
def test_primary_with_degraded_disk_hands_over(group_with_faulty_disk, degrade_disk):
    group, disk = group_with_faulty_disk
    group.promote_node(group.nodes[0])
    with group.connect() as connection:
        connection.execute("CREATE TABLE events (id serial)")

    degrade_disk(disk)

    wait_until(lambda: insert_event(group) and not group.nodes[0].is_primary(), "another node commits",
               ignored_errors=psycopg.Error)
    assert fetch_metrics(group.nodes[0])["tallydb_handovers_total"] >= 1


@pytest.mark.parametrize("uses_proxy", [False, pytest.param(True, marks=pytest.mark.long)])
def test_primary_with_hung_table_read_hands_over_and_closes_the_connection(work_directory, uses_proxy):
    disk = PowerLossDisk(work_directory / "node0")
    group = ReplicaGroup(work_directory, node_count=3, disk_timeout_ms=2000)
    with contextlib.closing(disk), contextlib.closing(group), contextlib.ExitStack() as cleanup:
        cleanup.callback(disk.clear_rules)
        group.start()
        node = group.nodes[0]
        with group.connect() as connection:
            connection.execute("CREATE TABLE events (id serial PRIMARY KEY, note text)")
            connection.execute("INSERT INTO events SELECT i, md5(i::text) FROM generate_series(1, 5000) i")
        group.wait_for_replicas()
        node.stop()  # The rows are then only in a table file.
        group.start()
        group.promote_node(node)
        server = cleanup.enter_context(ProxyProcess(group)) if uses_proxy else node
        connection = cleanup.enter_context(server.connect())
        disk.add_rule("hang", ["read"], "*.sst")

        connection.pgconn.send_query(b"SELECT note FROM events WHERE id = 2500")

        group.wait_for_primary(excluded_nodes=[node])
        assert "a read of a table file exceeds" in (group.directory / "node0.log").read_text()
        with pytest.raises(psycopg.OperationalError):
            wait_until(connection.pgconn.consume_input, "the connection is closed")


def test_shutdown_ends_although_disk_hangs(group_with_faulty_disk):
    group, disk = group_with_faulty_disk
    node = group.nodes[0]
    with group.connect() as connection:
        connection.execute("CREATE TABLE events (id serial)")
    group.wait_for_replicas()
    assert node.get_pid() is not None
    disk.add_rule("hang", ["sync"])

    node.send_signal(signal.SIGTERM)

    wait_until(lambda: "exiting without it" in (group.directory / "node0.log").read_text(), "the timeout")
    wait_until(lambda: node.get_pid() is None, "the process ends")


def test_blocked_stderr_drops_lines_and_stops_nothing(start_group):
    group = start_group(node_count=1)
    node = group.nodes[0]
    node.stop()
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"x" * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
    server = subprocess.Popen([TALLYDB_EXECUTABLE, "server", "--data-dir", node.data_directory],
                              stderr=write_descriptor)
    group.wait_for_primary()

    def log_lines():
        for _ in range(100):
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                node.connect(password="outdated")
        return fetch_metrics(node)["tallydb_log_lines_dropped_total"]

    wait_until(log_lines, "the queue of log lines overflows")
    with node.connect() as connection:
        connection.execute("CREATE TABLE events (id serial)")
    server.terminate()
    assert server.wait(DEFAULT_TIMEOUT_SECONDS) == 0
    os.close(read_descriptor)
    os.close(write_descriptor)


def test_former_primary_closes_connections_that_were_meant_for_the_primary(group):
    primary = group.wait_for_primary()
    with primary.connect() as earlier_connection:
        group.promote_node(group.get_replicas()[0])
        with pytest.raises(psycopg.OperationalError):
            wait_until(lambda: not earlier_connection.execute("SELECT 1"), "the connection is closed")
    with primary.connect() as later_connection:
        assert query_value(later_connection, "SELECT pg_is_in_recovery()")
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            later_connection.execute("CREATE TABLE events (id serial)")
        with pytest.raises(psycopg.OperationalError):
            later_connection.execute("SELECT 1")


def test_bootstrap_node_creates_administrator_although_another_node_was_elected(work_directory, base_port):
    directories = [work_directory / f"node{index}" for index in range(3)]
    peers = [f"127.0.0.1:{base_port + 10 + index}" for index in range(3)]
    (work_directory / "password").write_text("secret")
    init = ("init", "--set=memory_budget_mb=64", "--set=log_segment_size_mb=4")
    run_tallydb(*init, "--data-dir", directories[0], "--port", base_port, "--found-with", ",".join(peers[1:]),
                "--password-file", work_directory / "password")
    for index in (1, 2):
        run_tallydb(*init, "--data-dir", directories[index], "--port", base_port + index, "--join", peers[0],
                    "--credentials", directories[0] / "group.pem")
    # Without this file, the first run ends like a crash before the administrator is created.
    [bootstrap_path] = directories[0].glob("bootstrap*")
    saved_path = bootstrap_path.rename(work_directory / "saved")
    for directory in directories:
        start_server(directory)
    wait_until(lambda: all("is a member" in Path(f"{path}.log").read_text() for path in directories),
               "the group is founded")
    stop_server(directories[0], signal.SIGKILL)
    wait_until(lambda: any("elected" in path.read_text() for path in work_directory.glob("node[12].log")),
               "another node is elected")
    saved_path.rename(bootstrap_path)

    start_server(directories[0])

    options = {"host": "127.0.0.1", "port": base_port + 1, "user": "tallydb", "password": "secret"}
    wait_until(lambda: psycopg.connect(**options), "a login", ignored_errors=psycopg.OperationalError).close()


@pytest.mark.parametrize("has_state_file_copies", [True, False])
def test_name_that_debian_maps_to_loopback_listens_on_every_interface(work_directory, has_state_file_copies):
    """The exception is a directory without those copies, which is from release 0.1.0."""
    namespace = ("unshare", "--map-root-user", "--mount", "--net")
    if run_command(*namespace, "true", check=False).returncode != 0:
        pytest.skip("this user cannot create namespaces")
    (work_directory / "hosts").write_text("127.0.1.1 wallets\n")
    run_tallydb("init", "--data-dir", work_directory / "node", "--host", "wallets", "--port", 4096,
                "--set=memory_budget_mb=64", "--set=log_segment_size_mb=4")
    if not has_state_file_copies:
        for path in (work_directory / "node").glob("*.copy"):
            path.unlink()
    expected_host = "00000000" if has_state_file_copies else "0101007F"
    script = 'mount --bind hosts /etc/hosts && exec "$0" server --data-dir "$1"'
    server = subprocess.Popen([*namespace, "sh", "-c", script, TALLYDB_EXECUTABLE, work_directory / "node"],
                              cwd=work_directory)
    for port in (4096, 4106, 4116):
        wait_until(lambda: f" {expected_host}:{port:04X} " in Path(f"/proc/{server.pid}/net/tcp").read_text(),
                   f"port {port} is bound to {expected_host}")
