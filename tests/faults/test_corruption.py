"""A flipped bit in any kind of file is repaired or refused, and never changes an answer (H35, H41)."""

import random
import re

import psycopg
import pytest

from faults.fault_group import ENGINE_TABLE_FILES, ENGINE_WAL_FILES, LOG_FILES, sync_tree
from support.commands import run_tallydb
from support.waiting import wait_until


def find_marker(directory, pattern, marker):
    """Returns the path and offset of the first copy of `marker` in the files that match `pattern`."""
    return next(
        (path, offset)
        for path in sorted(directory.glob(pattern))
        if (offset := path.read_bytes().find(marker)) >= 0
    )


def flip_bit(path, offset):
    with path.open("r+b") as file:
        byte = file.read(offset + 1)[-1]
        file.seek(offset)
        file.write(bytes([byte ^ 0x10]))
    sync_tree(path.parent)


def insert_markers(group):
    """Commits one row for each returned marker, each in its own log entry."""
    generator = random.Random(1)
    markers = [generator.randbytes(40) for _ in range(20)]
    with group.connect() as connection:
        connection.execute("CREATE TABLE markers (id bigint PRIMARY KEY, marker bytea)")
        for row in enumerate(markers):
            connection.execute("INSERT INTO markers VALUES (%s, %s)", row)
    group.wait_for_replicas()
    return markers


def read_markers(node):
    with node.connect() as connection:
        return [marker for marker, in connection.execute("SELECT marker FROM markers ORDER BY id")]


@pytest.mark.parametrize("marker_index", [0, 10, -1])
def test_damaged_log_is_repaired_from_a_peer(start_fault_group, marker_index):
    group = start_fault_group()
    markers = insert_markers(group)
    primary = group.wait_for_primary()
    group.kill()
    primary.disk.cut_power()
    flip_bit(*find_marker(primary.data_directory, LOG_FILES, markers[marker_index]))
    group.start()
    group.wait_for_replicas()
    assert [read_markers(node) for node in group.nodes] == [markers] * len(group.nodes)


@pytest.mark.parametrize("needs_seed", [False, True])
def test_damaged_node_catches_up_from_a_voter_before_it_votes(start_fault_group, needs_seed):
    """Of four voters, the primary stays down, one is damaged, and one may have missed the last commit."""
    settings = {"log_segment_size_mb": 1, "log_retention_seconds": 1} if needs_seed else {}
    group = start_fault_group(**settings)
    markers = insert_markers(group)
    primary = group.wait_for_primary()
    damaged_node, *intact_nodes = group.get_replicas()
    last_index = group.get_node_status(damaged_node)["last_log_index"]
    if needs_seed:
        group.kill_nodes([damaged_node])
        with group.connect() as connection:
            connection.execute("CREATE TABLE filler (id bigserial PRIMARY KEY, content text)")

            def are_entries_purged():
                connection.execute("INSERT INTO filler (content) VALUES (repeat('x', 200000))")
                return all(
                    group.get_node_status(node)["first_log_index"] > last_index + 1 for node in intact_nodes
                )

            wait_until(are_entries_purged, "both donors have purged the entries")
    else:
        group.kill_nodes(intact_nodes[:1])
    markers.append(b"last")
    with group.connect() as connection:
        connection.execute("INSERT INTO markers VALUES (%s, %s)", (len(markers), markers[-1]))
    group.kill()
    damaged_node.disk.cut_power()
    flip_bit(*find_marker(damaged_node.data_directory, LOG_FILES, markers[10]))

    for node in (damaged_node, *intact_nodes):
        group.launch_node(node)
    new_primary = group.wait_for_primary(excluded_nodes=[primary])
    for node in (new_primary, damaged_node):
        assert wait_until(
            lambda node=node: read_markers(node), f"{node} answers", ignored_errors=psycopg.OperationalError
        ) == markers
    # The election needs the damaged node's vote, so its log must show the catch-up before any primary.
    output = group.get_output_path(damaged_node).read_text().partition("will catch up from its peers")[2]
    before_election = re.split("following node|elected as the primary", output)[0]
    assert "caught up after the loss of entries" in before_election, output
    assert ("installed a seed" in before_election) == needs_seed, output


@pytest.mark.parametrize("marker_index", [0, 10, -2])
def test_single_node_refuses_a_damaged_log(start_fault_group, marker_index):
    group = start_fault_group(node_count=1)
    (node,) = group.nodes
    markers = insert_markers(group)
    group.kill()
    node.disk.cut_power()
    flip_bit(*find_marker(node.data_directory, LOG_FILES, markers[marker_index]))
    assert run_tallydb("verify", "--data-dir", node.data_directory, check=False).returncode != 0
    process = group.launch_node(node)
    wait_until(
        lambda: process.poll() or group.get_node_status(node).get("error"), "the node reports the damage"
    )
    with pytest.raises(psycopg.OperationalError):
        read_markers(node)


@pytest.mark.parametrize(
    "pattern",
    [
        ENGINE_TABLE_FILES,
        ENGINE_WAL_FILES,
        "engine/MANIFEST*",
        "engine/CURRENT",
        "log/manifest",
        "raft_state",
        "durable_point",
        "identity",
    ],
)
def test_damaged_file_changes_no_answer_and_does_not_stop_the_group(start_fault_group, pattern):
    group = start_fault_group()
    markers = insert_markers(group)
    if pattern != ENGINE_WAL_FILES:
        group.stop()  # Writes table files.
        group.start()
    damaged_node = group.wait_for_primary()
    group.kill()
    if pattern in (ENGINE_TABLE_FILES, ENGINE_WAL_FILES):
        flip_bit(*find_marker(damaged_node.data_directory, pattern, markers[10]))
    else:
        path = max(damaged_node.data_directory.glob(pattern))
        flip_bit(path, path.stat().st_size // 2)
    process = group.launch_node(damaged_node)
    for node in group.nodes:
        if node is not damaged_node:
            group.launch_node(node)

    def has_answered_or_refused():
        if process.poll() is not None:
            return process.returncode > 0  # Not a signal.
        try:
            assert read_markers(damaged_node) == markers
        except psycopg.errors.DataCorrupted:
            pass
        except psycopg.OperationalError:
            status = group.get_node_status(damaged_node)
            return status["role"] == "unavailable" and status["error"]
        return True

    wait_until(has_answered_or_refused, f"{damaged_node} answers or names the damage")
    # If the damaged node can become the primary, it must not keep that role while it cannot read its rows.
    group.promote_node(damaged_node, check=False)
    assert (
        wait_until(
            lambda: read_markers(group.wait_for_primary()),
            "the primary reads every row",
            ignored_errors=psycopg.DatabaseError,
        )
        == markers
    )

    group.erase_disk(damaged_node)
    group.start()
    group.wait_for_replicas()
    assert read_markers(damaged_node) == markers
