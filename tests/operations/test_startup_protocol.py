"""The messages before a login, and the end of a TLS session."""

import concurrent.futures
import contextlib
import signal
import socket
import ssl
import struct

import psycopg
import pytest

from support.replica_group import HOST, query_value
from support.waiting import wait_until

SSL_REQUEST = struct.pack("!II", 8, 80877103)
GSS_ENCRYPTION_REQUEST = struct.pack("!II", 8, 80877104)
STARTUP_MESSAGE = b"\0\0\0\x16\0\3\0\0user\0tallydb\0\0"
SOCKET_TIMEOUT_SECONDS = 60


@pytest.fixture(scope="module")
def tls_node(start_module_group):
    return start_module_group(node_count=1, tls_mode="required").nodes[0]


def open_socket(node):
    return socket.create_connection((HOST, node.sql_port), SOCKET_TIMEOUT_SECONDS)


def start_tls(stream, node, alpn_protocols=()):
    """The result raises SSLError if the server closes it without close_notify."""
    stream.sendall(SSL_REQUEST)
    assert stream.recv(1) == b"S"
    context = ssl.create_default_context(cafile=node.data_directory / "server.crt")
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    context.set_alpn_protocols(alpn_protocols)
    return context.wrap_socket(stream, server_hostname=HOST, suppress_ragged_eofs=False)


@pytest.mark.parametrize("cause", ["switchover", "shutdown"])
def test_termination_before_ssl_request_answers_the_startup_message(start_group, cause):
    group = start_group(node_count=2, tls_mode="required")
    primary, [replica] = group.wait_for_primary(), group.get_replicas()
    with open_socket(primary) as stream, open_socket(primary) as silent_stream:
        for each in (stream, silent_stream):
            each.sendall(GSS_ENCRYPTION_REQUEST)
            assert each.recv(1) == b"N"
        with primary.connect() as session:
            if cause == "switchover":
                group.promote_node(replica)
            else:
                primary.send_signal(signal.SIGTERM)
            with pytest.raises(psycopg.OperationalError):
                session.execute("SELECT pg_sleep(%s)", [SOCKET_TIMEOUT_SECONDS])
        with start_tls(stream, primary) as tls_stream:
            tls_stream.sendall(STARTUP_MESSAGE)
            assert b"C57P03\0" in tls_stream.recv(1000)
        if cause == "shutdown":
            assert silent_stream.recv(1) == b""


def test_server_ends_tls_with_close_notify(tls_node):
    with start_tls(open_socket(tls_node), tls_node) as stream:
        stream.sendall(STARTUP_MESSAGE + b"X\0\0\0\4")
        assert b"C08P01\0" in b"".join(iter(lambda: stream.recv(1000), b""))


def test_tls_after_ssl_request_refuses_other_alpn_protocols(tls_node):
    with start_tls(open_socket(tls_node), tls_node, ["h2", "postgresql"]) as stream:
        assert stream.selected_alpn_protocol() == "postgresql"
    with pytest.raises(ssl.SSLError, match="no application protocol"):
        start_tls(open_socket(tls_node), tls_node, ["h2"])


def test_cancel_key_of_another_length_cancels_nothing(tls_node):
    def send_cancel_request(body):
        with open_socket(tls_node) as stream:
            stream.sendall(struct.pack("!I", len(body) + 4) + body)
            assert stream.recv(1) == b""

    def capture_cancel_body():
        """Connects through a relay, which then receives the connection's cancel request."""
        def forward(source, target):
            with contextlib.suppress(OSError):
                while data := source.recv(4096):
                    target.sendall(data)

        listener = resources.enter_context(socket.create_server((HOST, 0)))
        login = executor.submit(tls_node.connect, port=listener.getsockname()[1])
        client, server = map(resources.enter_context, (listener.accept()[0], open_socket(tls_node)))
        executor.submit(forward, client, server)
        executor.submit(forward, server, client)
        connection = resources.enter_context(login.result())
        executor.submit(connection.cancel)
        with listener.accept()[0] as stream:
            return connection, stream.recv(16, socket.MSG_WAITALL)[4:]

    def cancel_lock_wait(body):
        """Returns the error of a statement that waits while the server handles the request."""
        holder.execute("SELECT pg_advisory_lock(1)")
        statement = executor.submit(waiter.execute, "SELECT pg_advisory_xact_lock(1)")
        wait_until(lambda: query_value(holder, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "a wait")
        send_cancel_request(body)
        concurrent.futures.wait([statement], timeout=1)
        holder.execute("SELECT pg_advisory_unlock(1)")
        return statement.exception()

    with concurrent.futures.ThreadPoolExecutor(5) as executor, contextlib.ExitStack() as resources:
        holder = resources.enter_context(tls_node.connect())
        waiter, cancel_body = capture_cancel_body()
        assert cancel_lock_wait(cancel_body + bytes(28)) is None
        assert isinstance(cancel_lock_wait(cancel_body), psycopg.errors.QueryCanceled)
