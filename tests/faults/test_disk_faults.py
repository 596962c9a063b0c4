"""Failed, full and hung disks (P5, H12, H34, H40)."""

import errno
import time

import psycopg
import pytest

from faults.account_table import (
    create_account,
    format_update,
    read_balance,
    read_balances,
    try_statement,
    write_balance,
)
from faults.fault_group import ENGINE_WAL_FILES, LOG_FILES, MODIFYING_OPERATIONS
from support.waiting import wait_until


@pytest.mark.parametrize(
    "operation, pattern, error_number",
    [
        ("write", LOG_FILES, errno.EIO),
        ("write", LOG_FILES, errno.ENOSPC),
        ("sync", LOG_FILES, errno.EIO),
        ("write", ENGINE_WAL_FILES, errno.EIO),
    ],
)
def test_commit_is_refused_after_a_disk_error_and_later_commits_are_durable(
    start_fault_group, operation, pattern, error_number
):
    group = start_fault_group(node_count=1)
    (node,) = group.nodes
    create_account(group)
    with group.connect() as connection:
        node.disk.add_rule("fail", [operation], pattern, error_number=error_number)
        assert try_statement(connection, "INSERT INTO account VALUES (2, 0)") is None
    node.disk.clear_rules()
    # H40: recovery can read the entry from the page cache, although the disk does not hold it.
    write_balance(group, 2)
    with group.connect() as connection:
        rows = connection.execute("SELECT * FROM account ORDER BY id").fetchall()
    group.kill()
    node.disk.cut_power()
    group.start()
    with group.connect() as connection:
        assert connection.execute("SELECT * FROM account ORDER BY id").fetchall() == rows
    assert rows[0] == (1, 2)


@pytest.mark.parametrize("action", ["fail", "hang"])
def test_commit_is_refused_without_a_durable_majority(start_fault_group, action):
    group = start_fault_group(disk_timeout_ms=1000)
    create_account(group)
    replicas = group.get_replicas()
    with group.connect() as connection:
        for replica in replicas[:2]:
            replica.disk.add_rule(action, ["sync"], LOG_FILES)
        assert try_statement(connection, format_update(1)) is None
    replicas[0].disk.clear_rules()
    write_balance(group, 2)


@pytest.mark.parametrize("action", ["fail", "hang"])
def test_primary_with_a_broken_disk_is_replaced_and_returns_by_itself(start_fault_group, action):
    group = start_fault_group(disk_timeout_ms=1000)
    create_account(group)
    primary = group.wait_for_primary()
    primary.disk.add_rule(action, MODIFYING_OPERATIONS)
    write_balance(group, 1)
    assert group.wait_for_primary() is not primary
    primary.disk.clear_rules()
    assert read_balances(group) == {1}


def test_spill_files_leave_the_space_that_commits_need(start_fault_group):
    group = start_fault_group(node_count=1, minimum_free_space_mb=16)
    create_account(group)
    sort = "SELECT count(t) FROM (SELECT rpad(i::text, 4000) t FROM generate_series(1, 8000) i ORDER BY 1) s"
    with group.connect() as connection:
        group.nodes[0].disk.set_free_size(40 << 20)
        with pytest.raises(psycopg.errors.DiskFull, match="temporary files"):
            connection.execute(sort)
        connection.execute(format_update(1))
        group.nodes[0].disk.set_free_size(200 << 20)
        assert connection.execute(sort).fetchall() == [(8000,)]


def test_low_space_is_refused_early_and_clears_by_itself(start_fault_group):
    group = start_fault_group(node_count=1)
    (node,) = group.nodes
    create_account(group)
    with group.connect() as connection:
        connection.execute("BEGIN; INSERT INTO account VALUES (2, 0); PREPARE TRANSACTION 'open'")
        node.disk.set_free_size(1 << 20)
        wait_until(lambda: group.get_node_status(node)["is_disk_space_low"], "the node reports low space")
        with pytest.raises(psycopg.errors.DiskFull):
            connection.execute(format_update(1))
        assert read_balance(node) == 0
        # H19: any other error would make a transaction manager abandon the branch.
        try:
            connection.execute("COMMIT PREPARED 'open'")
        except psycopg.Error as error:
            assert error.sqlstate == "08006"
    node.disk.set_free_size(1 << 40)
    write_balance(group, 2)


@pytest.mark.parametrize(
    "operation", ["write", "sync", "read", "create", "rename", "remove", "sync_directory"]
)
@pytest.mark.parametrize("seed", [pytest.param(seed, marks=pytest.mark.long) for seed in range(3)])
def test_one_error_on_a_random_file_then_a_power_cut(start_fault_group, start_scenario, operation, seed):
    """H34: without replicas, nothing can hide a node that continues wrongly after an error."""
    group = start_fault_group(
        node_count=1, log_segment_size_mb=1, log_retention_seconds=1, engine_sync_interval_ms=300
    )
    (node,) = group.nodes
    scenario = start_scenario(group, seed, rate=3000)
    for _ in range(8):
        pattern = scenario.generator.choice(
            ["*/*" if operation == "read" else "*", "engine/*", "engine/MANIFEST*", "engine/*.sst", LOG_FILES]
        )
        node.disk.add_rule(
            "fail", [operation], pattern, fault_count=1, skip_count=scenario.generator.randrange(4)
        )
        for _ in range(5):
            scenario.wait_for_clients()
        group.cut_power([node], scenario.generator)
        group.start()
    scenario.finish()


def test_group_keeps_its_commits_through_read_errors_on_every_node(start_fault_group):
    group = start_fault_group()
    create_account(group)
    write_balance(group, 1)
    group.kill()
    for node in group.nodes:
        node.disk.cut_power()
        node.disk.add_rule("fail", ["read"], "*/*")
        group.launch_node(node)
    wait_until(
        lambda: all("log/manifest" in group.get_output_path(node).read_text() for node in group.nodes),
        "every node reports an unreadable log",
    )
    for node in group.nodes:
        node.disk.clear_rules()
    group.start()
    assert read_balances(group) == {1}
    write_balance(group, 2)


def test_group_recovers_after_long_engine_read_errors_on_every_node(start_fault_group):
    group = start_fault_group()
    create_account(group)
    write_balance(group, 1)
    group.kill()
    for node in group.nodes:
        node.disk.cut_power()
        node.disk.add_rule("fail", ["read"], "engine/*")
        group.launch_node(node)
    wait_until(
        lambda: all("no peer offers" in group.get_output_path(node).read_text() for node in group.nodes),
        "every node tries to open its damaged engine",
    )
    time.sleep(2)  # The attempt follows the message, and its failure is not logged.
    for node in group.nodes:
        node.disk.clear_rules()
    assert read_balances(group) == {1}
    write_balance(group, 2)
