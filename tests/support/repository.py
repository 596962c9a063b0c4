"""Backups, restores and the archive of a test group."""

import contextlib
import json
import shutil

from support.commands import run_tallydb
from support.http_endpoints import fetch_metrics
from support.replica_group import query_value
from support.standalone_node import StandaloneNode
from support.waiting import wait_until


def create_backup(node, repository, *arguments):
    return json.loads(
        run_tallydb(
            "backup", "--data-dir", node.data_directory, "--repository", repository, "--json", *arguments
        ).stdout
    )


@contextlib.contextmanager
def create_restore_target(group, repository):
    with StandaloneNode(repository.parent / "restored", group.get_client_variables()["PGPASSWORD"]) as node:
        yield node
    shutil.rmtree(node.data_directory, ignore_errors=True)


@contextlib.contextmanager
def restore_and_connect(group, repository, *arguments):
    with create_restore_target(group, repository) as node:
        node.create("restore", "--repository", repository, *arguments)
        with node.start() as connection:
            yield connection
        node.stop_and_verify()


def get_restore_error(group, repository, *arguments):
    with create_restore_target(group, repository) as node:
        result = node.create("restore", "--repository", repository, *arguments, check=False)
        assert result.returncode == 1
        assert not list(node.data_directory.glob("*"))
        return result.stderr


def commit_event(connection, number):
    """Returns the log index of the commit."""
    connection.execute("CREATE TABLE IF NOT EXISTS events (number int PRIMARY KEY)")
    connection.execute("INSERT INTO events VALUES (%s)", [number])
    return query_value(connection, "SELECT tallydb_last_commit_index()")


def commit_events(group, numbers, archive=None):
    """With `archive`, each commit ends an archive file."""
    with group.connect() as connection:
        for number in numbers:
            index = commit_event(connection, number)
            if archive:
                wait_until_archived(archive, index)
    return index


def get_gap_entry_count(node):
    return fetch_metrics(node)["tallydb_log_archive_gap_entries"]


def list_events(connection):
    return [number for number, in connection.execute("SELECT number FROM events ORDER BY number")]


def list_archive_files(repository):
    """Returns (first index, last index, path) of each file."""
    return sorted(
        (*map(int, path.name.split("-")[:2]), path) for path in repository.glob("archive/*/*.entries")
    )


def wait_until_archived(repository, index):
    wait_until(
        lambda: any(last_index >= index for _, last_index, _ in list_archive_files(repository)),
        f"index {index} is archived",
    )


def invert_middle_byte(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 3] ^= 0xFF
    path.write_bytes(content)


def write_log_segments(connection):
    """Logs 3 MB."""
    connection.execute("CREATE TABLE IF NOT EXISTS filler (body text)")
    for _ in range(6):
        connection.execute("INSERT INTO filler VALUES (repeat('x', 500000))")


def purge_log_beyond(group, index, node=None):
    """Commits until `node`, by default the primary, has purged the entry after `index`."""
    node = node or group.wait_for_primary()
    with group.connect() as connection:
        write_log_segments(connection)
    wait_until(lambda: fetch_metrics(node)['tallydb_log_index{position="first"}'] > index + 1,
               f"{node} purges index {index + 1}")
