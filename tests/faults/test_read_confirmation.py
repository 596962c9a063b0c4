"""Which replicas can confirm a read of the primary, and what a confirmation does not need."""

import contextlib
import resource
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.account_table import READ_BALANCE, create_account, format_update, read_balances, try_statement
from faults.fault_group import ENGINE_WAL_FILES, LOG_FILES
from support.commands import run_tallydb
from support.replica_group import ReplicaGroup


def start_proxied_group(start_fault_group, node_count):
    group = start_fault_group(node_count, has_simulated_disks=False)
    group.insert_proxy()
    create_account(group)
    return group


@pytest.mark.parametrize(("node_count", "role_arguments"), [(5, []), (4, ["--non-voter"])])
def test_replica_that_a_majority_can_exclude_confirms_no_read(start_fault_group, node_count, role_arguments):
    group = start_proxied_group(start_fault_group, node_count)
    replica = group.get_replicas()[-1]
    for node in group.nodes:
        arguments = role_arguments if node is replica else []
        run_tallydb("member", "add", "--dir", group.directory, "--node", node.index, *arguments)
    primary = group.wait_for_primary(excluded_nodes=[replica])
    with primary.connect() as connection:
        connection.execute(READ_BALANCE)
        group.isolate_nodes([primary, replica])
        assert try_statement(connection, READ_BALANCE) is None


@pytest.mark.parametrize(("operation", "pattern"), [("write", ENGINE_WAL_FILES), ("sync", LOG_FILES)])
def test_hung_commit_stages_on_all_nodes_block_no_read(start_fault_group, operation, pattern):
    group = start_fault_group(disk_timeout_ms=120_000, max_primary_delay_ms=120_000)
    create_account(group)
    primary = group.wait_for_primary()
    with primary.connect() as writer, primary.connect() as reader, ThreadPoolExecutor() as executor:
        try:
            for node in group.nodes:
                node.disk.add_rule("hang", [operation], pattern)
            commit = executor.submit(writer.execute, format_update(1))
            primary.disk.wait_for_fault()
            for _ in range(100):
                assert executor.submit(try_statement, reader, READ_BALANCE).result(timeout=30) == [(0,)]
            assert not commit.done()
        finally:
            for node in group.nodes:
                node.disk.clear_rules()
        commit.result()
    assert read_balances(group) == {1}


def test_probe_connections_leave_the_descriptors_that_commits_need(tmp_path):
    group = ReplicaGroup(tmp_path / "group", sql_thread_count=32, log_segment_size_mb=1)
    with contextlib.closing(group), contextlib.ExitStack() as resources:
        group.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256)))
        create_account(group)
        primary, replicas, connections = group.wait_for_primary(), group.get_replicas(), []
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            while True:
                connections.append(resources.enter_context(primary.connect(sslmode="disable")))
        for replica in replicas:
            replica.pause()  # Each event loop that probes it changes to another replica.
            for connection in connections:
                connection.execute(READ_BALANCE)
            replica.resume()
        for number in range(1, 11):  # Fills several log segments.
            connections[0].execute(
                f"INSERT INTO account SELECT {number} * 10000 + id, 0 FROM generate_series(1, 10000) id"
            )
