"""`force-new-group` keeps the commits of a survivor that is damaged or has no engine."""

import os
import re
import shutil

import psycopg
import pytest

from support.commands import run_tallydb
from support.repository import commit_event, list_events
from support.waiting import wait_until


@pytest.fixture
def survivors(group):
    """Two nodes of a killed group. The first holds the events 0 and 1, and the second only 0."""
    with group.connect() as connection:
        commit_event(connection, 0)
    group.wait_for_replicas()
    recent, lagging, _ = group.get_replicas()
    lagging.kill()
    with group.connect() as connection:
        commit_event(connection, 1)
    group.kill()
    return recent, lagging


def inspect_survivor(node):
    """Returns the printed log position, and the command's result."""
    result = run_tallydb("force-new-group", "--data-dir", node.data_directory, check=False)
    return tuple(map(int, re.search(r"ends at epoch (\d+), index (\d+)", result.stdout).groups())), result


def force_group_and_list_events(node, *arguments):
    run_tallydb("force-new-group", "--data-dir", node.data_directory, "--confirm", *arguments)
    with node.run_alone(), node.group.wait_for_primary().connect() as connection:
        return list_events(connection)


def test_survivor_without_raft_state_founds_the_group(survivors):
    recent, lagging = survivors
    for path in recent.data_directory.glob("raft_state*"):
        path.write_text("corrupted")

    assert inspect_survivor(recent)[0] > inspect_survivor(lagging)[0]
    assert force_group_and_list_events(recent) == [0, 1]


def test_survivor_with_a_damaged_log_prints_its_position(survivors):
    recent, _ = survivors
    expected_position, _ = inspect_survivor(recent)
    (recent.data_directory / "log/manifest").write_text("corrupted")

    position, result = inspect_survivor(recent)

    assert (position, result.returncode) == (expected_position, 1)


def test_last_segment_is_appended_without_the_manifest(survivors):
    recent, lagging = survivors
    (recent.data_directory / "log/manifest").write_text("corrupted")

    assert force_group_and_list_events(lagging, "--append-log", recent.data_directory) == [0, 1]


def test_log_of_a_seeding_survivor_continues_that_of_another(survivors):
    recent, lagging = survivors
    shutil.move(recent.data_directory / "engine", recent.data_directory / "seed")

    position, result = inspect_survivor(recent)

    assert position > inspect_survivor(lagging)[0]
    assert "Start this node" in result.stderr and "--append-log" in result.stderr
    assert force_group_and_list_events(lagging, "--append-log", recent.data_directory) == [0, 1]


@pytest.mark.parametrize("damaged_note", ["shared-note", "unique-note"])
def test_entries_behind_the_damage_are_appended_unless_one_is_missing(group, damaged_note):
    recent, lagging, _ = group.get_replicas()
    with group.connect() as connection:
        connection.execute("CREATE TABLE notes (note text)")
        connection.execute("INSERT INTO notes VALUES ('shared-note')")
        group.wait_for_replicas()
        lagging.kill()
        connection.execute("INSERT INTO notes VALUES ('unique-note')")
        commit_event(connection, 0)
    group.kill()
    for path in recent.data_directory.glob("log/*.log"):
        path.write_bytes(path.read_bytes().replace(damaged_note.encode(), damaged_note.upper().encode()))
    arguments = ["--append-log", recent.data_directory]

    if damaged_note == "shared-note":
        assert force_group_and_list_events(lagging, *arguments) == [0]
    else:
        assert "is damaged" in run_tallydb("force-new-group", "--data-dir", lagging.data_directory,
                                           "--confirm", *arguments, check=False).stderr


def test_log_of_another_group_is_not_appended(survivors, tmp_path):
    run_tallydb("init", "--data-dir", tmp_path / "other")

    result = run_tallydb("force-new-group", "--data-dir", survivors[1].data_directory, "--confirm",
                         "--append-log", tmp_path / "other", check=False)

    assert "is not a member" in result.stderr


@pytest.fixture
def node_with_table_file(start_group):
    """A stopped node without peers, whose table files hold the table notes and the event 0."""
    group = start_group(1)
    with group.connect() as connection:
        connection.execute("CREATE TABLE notes (note text)")
        connection.execute("INSERT INTO notes SELECT md5(id::text) FROM generate_series(1, 20000) id")
        commit_event(connection, 0)
    group.stop()
    return group.nodes[0]


def invert_table_file_byte(node):
    path = max(node.data_directory.glob("engine/*.sst"), key=lambda path: path.stat().st_size)
    offset = path.stat().st_size // 2
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def test_damaged_engine_founds_a_group_only_if_accepted(node_with_table_file):
    node = node_with_table_file
    invert_table_file_byte(node)
    credentials = (node.data_directory / "group.pem").read_text()

    result = run_tallydb("force-new-group", "--data-dir", node.data_directory, "--confirm", check=False)

    assert result.returncode == 1 and "--accept-damaged-engine" in result.stderr
    assert (node.data_directory / "group.pem").read_text() == credentials
    assert force_group_and_list_events(node, "--accept-damaged-engine") == [0]
    with node.run_alone(), node.group.wait_for_primary().connect() as connection:
        with pytest.raises(psycopg.errors.DataCorrupted):
            connection.execute("SELECT max(note) FROM notes")
        commit_event(connection, 1)


def test_only_node_takes_backups_again_after_a_transient_checksum_error(node_with_table_file, repository):
    node = node_with_table_file

    def run_backup():
        return run_tallydb("backup", "--data-dir", node.data_directory, "--repository", repository,
                           check=False)

    node.group.start()
    with node.group.connect() as connection:
        invert_table_file_byte(node)
        with pytest.raises(psycopg.errors.DataCorrupted):
            connection.execute("SELECT max(note) FROM notes")
        wait_until(lambda: node.group.get_node_status(node)["damage"], "the report of the damage")

        invert_table_file_byte(node)

        wait_until(lambda: run_backup().returncode == 0, "a backup")
        assert list_events(connection) == [0]
