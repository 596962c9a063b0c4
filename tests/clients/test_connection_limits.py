"""Timeouts, cancellation and resource limits of connections."""

import contextlib
import resource
import socket
import time

import psycopg
import pytest

from support.protocol_client import (FLUSH, SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse,
                                     encode_query, encode_run)
from support.replica_group import HOST, query_value

LOCK_STATEMENT = "SELECT pg_advisory_xact_lock(1)"


@pytest.mark.parametrize("messages", [
    [encode_run("BEGIN"), encode_run(LOCK_STATEMENT), SYNC, encode_query("COMMIT")[:7]],
    [encode_run(LOCK_STATEMENT), FLUSH],
], ids=["incomplete_message", "implicit_transaction"])
def test_idle_in_transaction_timeout_applies_wherever_input_pauses(single_node_group, messages):
    with ProtocolClient(single_node_group) as client, single_node_group.connect() as observer:
        client.run_query("SET idle_in_transaction_session_timeout = '100ms'")
        assert client.exchange_messages(*messages, final_message_types=b"E").sqlstate == "25P03"
        observer.execute(LOCK_STATEMENT)


def test_idle_session_timeout_does_not_apply_before_sync(single_node_group):
    with ProtocolClient(single_node_group) as client:
        client.exchange_messages(encode_run("SET idle_session_timeout = '50ms'"), FLUSH,
                                 final_message_types=b"C")
        time.sleep(0.3)
        assert client.exchange_messages(SYNC).sqlstate is None
        assert client.exchange_messages(final_message_types=b"E").sqlstate == "57P05"


def test_cancellation_between_messages_is_ignored(single_node_group):
    with ProtocolClient(single_node_group) as client, single_node_group.connect() as observer:
        client.exchange_messages(encode_parse("SELECT 1"), FLUSH, final_message_types=b"1")
        observer.execute("SELECT pg_cancel_backend(%s)", [client.process_id])
        assert client.exchange_messages(encode_bind(), encode_execute(), SYNC).get_result() == [("1",)]


def test_superuser_logs_in_at_connection_limit(start_group):
    group = start_group(node_count=1, max_connections=3)
    with contextlib.ExitStack() as stack:
        stack.enter_context(group.connect()).execute("CREATE USER payments PASSWORD 'secret'")
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            for _ in range(3):
                stack.enter_context(group.connect(user="payments", password="secret"))
        for _ in range(3):
            assert query_value(stack.enter_context(group.connect()), "SELECT 1") == 1


def test_stacks_of_idle_sockets_do_not_count_against_data_limit(start_group):
    group = start_group(node_count=1, sql_thread_count=1)
    node = group.nodes[0]
    limit_bytes = (node.get_memory_mb("VmData") + 1000) << 20
    resource.prlimit(node.get_pid(), resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    with contextlib.ExitStack() as stack:
        for _ in range(800):  # Their stacks need 1,600 MiB of address space.
            stack.enter_context(socket.create_connection((HOST, node.sql_port)))
        assert query_value(stack.enter_context(group.connect()), "SELECT 1") == 1


def test_statement_depth_does_not_depend_on_stack_limit(start_group):
    original_limits = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (1 << 20, original_limits[1]))
    try:
        group = start_group(node_count=1)
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, original_limits)
    with group.connect() as connection:
        assert query_value(connection, "SELECT " + "(SELECT " * 490 + "1" + ")" * 490) == 1
