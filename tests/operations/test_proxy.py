"""`tallydb proxy`, and the server's side of a multiplexed connection."""

import contextlib
import os
import socket
import struct
import threading
import time

import psycopg
import pytest

from faults.transfer_checker import check_tables, read_committed_transfers
from support.benchmark_process import BenchmarkProcess
from support.commands import run_tallydb
from support.proxy_process import ProxyProcess
from support.replica_group import HOST, query_value
from support.waiting import wait_until

MULTIPLEX_REQUEST = struct.pack("!IHH", 8, 1234, 21569)
OPEN, DATA, WINDOW_UPDATE, CLOSE = range(1, 5)
WINDOW_SIZE_BYTES = 65536


@pytest.fixture(scope="module")
def tls_group(start_module_group):
    return start_module_group(node_count=1, tls_mode="required")


@pytest.fixture(scope="module")
def limited_group(start_module_group):
    return start_module_group(node_count=1, max_pending_logins=5, authentication_timeout_seconds=1,
                              client_timeout_seconds=1)


@pytest.fixture
def proxy(tls_group):
    """All clients share one connection to the server."""
    certificate_path = tls_group.nodes[0].data_directory / "server.crt"
    with ProxyProcess(tls_group, "--connections=1", "--sslmode=verify-full",
                      f"--sslrootcert={certificate_path}") as process:
        yield process


def test_values_larger_than_the_window_pass_in_both_directions(proxy):
    text = "".join(map(str, range(1_000_000)))
    with proxy.connect() as connection:
        assert query_value(connection, "SELECT %s::text", [text]) == text


def test_client_that_does_not_read_delays_no_other_client(proxy):
    with proxy.connect() as slow_client, proxy.connect() as other_client:
        slow_client.pgconn.send_query(b"SELECT n, repeat('x', 1000) FROM generate_series(1, 50000) n")
        for number in range(500):
            assert query_value(other_client, "SELECT %s::int", [number]) == number
        result = slow_client.pgconn.get_result()
        assert [int(result.get_value(index, 0)) for index in range(result.ntuples)] == list(range(1, 50001))
        assert slow_client.pgconn.get_result() is None


def test_client_that_does_not_read_loses_its_locks(limited_group):
    with ProxyProcess(limited_group) as proxy, contextlib.closing(proxy.connect()) as slow_client, \
            proxy.connect() as other_client:
        slow_client.execute("CREATE TABLE locked (id int PRIMARY KEY)")
        slow_client.execute("BEGIN; INSERT INTO locked VALUES (1)")
        slow_client.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 50000)")
        other_client.execute("INSERT INTO locked VALUES (1)")


def test_client_that_exits_with_a_full_window_loses_its_locks(proxy):
    with proxy.connect() as blocker, contextlib.closing(proxy.connect()) as client:
        blocker.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        blocker.execute("BEGIN; INSERT INTO accounts VALUES (1)")
        client.pgconn.send_query(b"SET lock_timeout = 0; INSERT INTO accounts VALUES (1)")
        with proxy.connect() as observer, socket.socket(fileno=os.dup(client.fileno())) as client_socket:
            query = "SELECT count(*) FROM tallydb_lock_waits"
            wait_until(lambda: query_value(observer, query) == 1, "the lock wait")
            client_socket.settimeout(30)
            client_socket.sendall(b"H\0\0\0\4" * (WINDOW_SIZE_BYTES // 4))  # Flush messages.
            client_socket.shutdown(socket.SHUT_RDWR)

            wait_until(lambda: query_value(observer, query) == 0, "the end of the lock wait")


def test_client_that_reads_slowly_gets_its_whole_result(start_group):
    ready_for_query = b"Z\0\0\0\5I"
    group = start_group(1, client_timeout_seconds=4)
    with ProxyProcess(group) as proxy, contextlib.closing(proxy.connect()) as client, \
            socket.socket(fileno=os.dup(client.fileno())) as client_socket:
        client.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 20000)")
        client_socket.settimeout(60)
        slow_phase_end_time, tail = time.monotonic() + 5, b""
        while tail != ready_for_query:
            data = client_socket.recv(20_000)
            assert data, "the proxy has closed the connection"
            tail = (tail + data)[-len(ready_for_query):]
            if time.monotonic() < slow_phase_end_time:
                time.sleep(0.1)


def test_each_client_authenticates(proxy):
    with proxy.connect(), pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        proxy.connect(password="wrong")


def test_cancel_request_reaches_its_session(proxy):
    with proxy.connect() as connection:
        threading.Timer(0.5, connection.cancel).start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT pg_sleep(50)")
        assert query_value(connection, "SELECT 1") == 1


@pytest.mark.parametrize("lost_process", ["client", "proxy"])
def test_lost_client_or_proxy_releases_the_locks(tls_group, proxy, lost_process):
    statement = f"INSERT INTO locked_by_{lost_process} VALUES (1)"
    with tls_group.connect() as direct_client, contextlib.closing(proxy.connect()) as client, \
            contextlib.closing(proxy.connect()):
        direct_client.execute(f"CREATE TABLE locked_by_{lost_process} (id int PRIMARY KEY)")
        client.execute(f"BEGIN; {statement}")
        if lost_process == "proxy":
            proxy.kill()
        else:
            with socket.fromfd(client.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client_socket:
                client_socket.shutdown(socket.SHUT_RDWR)
        direct_client.execute(statement)


def test_plaintext_proxy_is_refused_if_tls_is_required(tls_group):
    with ProxyProcess(tls_group, "--sslmode=disable") as proxy:
        with pytest.raises(psycopg.OperationalError, match="proxy: .* requires TLS"):
            proxy.connect()


def test_port_in_use_is_reported(tls_group):
    result = run_tallydb("proxy", f"--listen-port={tls_group.base_port}", env=tls_group.get_environment(),
                         check=False)
    assert result.returncode == 1 and "Address already in use" in result.stderr


def test_libpq_skips_a_stopped_node_and_receives_its_shutdown_error(group):
    group.promote_node(group.nodes[0])
    with ProxyProcess(group) as proxy, proxy.connect(target_session_attrs="any") as connection:
        group.nodes[0].stop()
        with pytest.raises(psycopg.OperationalError, match="terminating connection"):
            connection.execute("SELECT 1")
        group.wait_for_primary()
        with proxy.connect() as new_connection:
            assert new_connection.info.port != proxy.ports[0]


def test_transfers_survive_the_loss_of_the_primary_and_of_the_proxy(group, tmp_path):
    history_path = tmp_path / "history.csv"
    with ProxyProcess(group) as proxy, BenchmarkProcess(
            proxy, workload="mix", accounts=1000, connections=200, history=history_path) as benchmark:
        for fail_process, restart_process in [(lambda: group.wait_for_primary().kill(), group.start),
                                              (proxy.kill, proxy.start),
                                              (lambda: group.wait_for_primary().stop(), group.start)]:
            benchmark.wait_for_commits()
            fail_process()
            restart_process()
        benchmark.wait_for_commits()
        benchmark.finish()
    group.wait_for_replicas()
    check_tables(group.nodes, read_committed_transfers(history_path))


def encode_frame(channel_id, frame_type, size_bytes=0, data=b""):
    return struct.pack("!II", channel_id, frame_type << 24 | (size_bytes or len(data))) + data


def exchange_frames(group, frames):
    """Returns all that the server sends until it closes the connection."""
    with socket.create_connection((HOST, group.base_port), timeout=30) as connection:
        connection.sendall(MULTIPLEX_REQUEST)
        assert connection.recv(1) == b"M"
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"".join(frames))
            return connection.makefile("rb").read()
    return b""


@pytest.mark.parametrize("cause, frames", {
    "invalid frame: type=9": [encode_frame(1, 9)],
    "size_bytes=65537": [encode_frame(1, DATA, WINDOW_SIZE_BYTES + 1)],
    "unexpected open": [encode_frame(1, OPEN)] * 2,
    "window update exceeds": [encode_frame(1, OPEN), encode_frame(1, WINDOW_UPDATE, 1)],
    "data exceeds the window": [encode_frame(1, OPEN), encode_frame(1, DATA, data=struct.pack("!I", 9000)),
                                encode_frame(1, DATA, data=bytes(WINDOW_SIZE_BYTES))],
}.items())
def test_invalid_frame_closes_only_its_connection(limited_group, cause, frames):
    with limited_group.connect() as connection:
        exchange_frames(limited_group, frames)
        log_path = limited_group.nodes[0].data_directory.with_suffix(".log")
        wait_until(lambda: cause in log_path.read_text(), "the server logs the cause")
        assert query_value(connection, "SELECT 1") == 1


def test_login_limits_apply_to_channels_and_an_idle_connection_is_closed(limited_group):
    replies = exchange_frames(limited_group, [encode_frame(number, OPEN) for number in range(8)])
    assert replies.count(b"C53300") == 3
    assert replies.count(b"timeout waiting for the client") == 5
