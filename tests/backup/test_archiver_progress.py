"""A slow, removed or damaged node keeps no committed entry from the archive."""

import os

from support.commands import run_tallydb
from support.repository import (commit_events, create_backup, list_archive_files, list_events,
                                restore_and_connect, wait_until_archived, write_log_segments)
from support.waiting import wait_until


def test_replica_takes_over_from_a_writer_that_falls_behind(start_archiving_group):
    group = start_archiving_group(3, log_archive_directory="archive", log_archive_interval_ms=200)
    replica = group.get_replicas()[0]
    source, archive = (node.data_directory / "archive" for node in (group.wait_for_primary(), replica))
    wait_until_archived(archive, commit_events(group, [0], source))
    replica.stop()
    pending_position = len(list_archive_files(source))
    index = commit_events(group, range(1, 6), source)
    group.start()

    def add_one_file_of_two():
        nonlocal pending_position
        commit_events(group, [100 + 2 * pending_position, 101 + 2 * pending_position], source)
        path = list_archive_files(source)[pending_position][2]
        os.link(path, archive / path.relative_to(source))
        pending_position += 1
        return any(last_index >= index and path.stat().st_nlink == 1
                   for _, last_index, path in list_archive_files(archive))

    wait_until(add_one_file_of_two, "the replica writes a file")


def test_removed_node_archives_its_log(start_archiving_group):
    group = start_archiving_group(3, log_archive_directory="archive")
    node = group.get_replicas()[0]
    archive = node.data_directory / "archive"
    unmounted_path = archive.rename(archive.with_name("unmounted"))
    index = commit_events(group, [0])
    group.wait_for_replicas()
    group.remove_node(node)
    unmounted_path.rename(archive)

    wait_until_archived(archive, index)


def test_damaged_log_entry_is_archived_from_another_member(start_archiving_group, repository):
    group = start_archiving_group(3, log_archive_directory="archive")
    node = group.get_replicas()[0]
    archive = node.data_directory / "archive"
    create_backup(node, repository)
    unmounted_path = archive.rename(archive.with_name("unmounted"))
    with group.connect() as connection:
        connection.execute("CREATE TABLE notes AS SELECT 'damaged-payload' AS note")
        write_log_segments(connection)
    group.wait_for_replicas()
    node.stop()  # Syncs the engine, so that recovery does not need the entry.
    group.start()
    group.wait_for_replicas()
    [path] = [path for path in node.data_directory.glob("log/*.log")
              if b"damaged-payload" in path.read_bytes()]
    with open(path, "r+b") as file:
        file.seek(path.read_bytes().index(b"damaged-payload"))
        file.write(b"X")
    unmounted_path.rename(archive)
    commit_events(group, [0], archive)

    verification = ["repository", "verify", "--repository", repository, "--archive", archive]
    wait_until(lambda: run_tallydb(*verification, check=False).returncode == 0, "the gap is filled")
    with restore_and_connect(group, repository, "--archive", archive) as restored:
        assert list_events(restored) == [0]
