"""Compression, encryption and searches of a repository."""

import json
import secrets
import shutil

from support.commands import run_tallydb
from support.replica_group import query_value
from support.repository import (commit_event, create_backup, get_restore_error, invert_middle_byte,
                                list_archive_files, restore_and_connect, wait_until_archived,
                                write_log_segments)


def dump_rows(repository, *arguments):
    output = run_tallydb("log", "dump", "--json", "--repository", repository, *arguments).stdout
    return [(row["table"], row["values"]) for line in output.splitlines() for row in json.loads(line)["rows"]
            if row["table"] != "pg_catalog"]


def test_archive_is_compressed(start_archiving_group, repository):
    group = start_archiving_group()
    with group.connect() as connection:
        write_log_segments(connection)
        wait_until_archived(repository, commit_event(connection, 0))
    assert sum(path.stat().st_size for _, _, path in list_archive_files(repository)) < 100_000


def test_archive_dump_has_the_names_of_each_entry_without_a_node(start_archiving_group, repository):
    group = start_archiving_group()
    with group.connect() as connection:
        first_index = commit_event(connection, 1)
        connection.execute("ALTER TABLE events RENAME TO older")
        create_backup(group.nodes[0], repository)
        connection.execute("ALTER TABLE older RENAME TO newer")
        connection.execute("INSERT INTO newer VALUES (2)")
        last_index = query_value(connection, "SELECT tallydb_last_commit_index()")
    group.stop()

    expected_rows = [("events", {"number": "1"}), ("newer", {"number": "2"})]
    assert dump_rows(repository) == expected_rows
    assert dump_rows(repository, "--to-index", first_index) == expected_rows[:1]
    assert dump_rows(repository, "--from-index", last_index) == expected_rows[1:]
    assert dump_rows(repository, "--from-time", "2200-01-01 00:00:00Z") == []


def test_encrypted_repository_needs_its_key_and_has_no_plaintext(start_archiving_group, repository, tmp_path):
    key_path, other_key_path = tmp_path / "key", tmp_path / "other-key"
    key_path.write_text(secrets.token_hex(32).upper() + "\r\n")
    other_key_path.write_text(secrets.token_hex(32))
    key_option = ["--key-file", key_path]
    group = start_archiving_group(repository_key_file=key_path)
    values = [secrets.token_hex(10) for _ in range(3)]
    with group.connect() as connection:
        connection.execute(f"CREATE TABLE cards AS SELECT '{values[0]}' AS number")
        create_backup(group.nodes[0], repository, *key_option)
        connection.execute("INSERT INTO cards VALUES (%s)", [values[1]])
        assert create_backup(group.nodes[0], repository, *key_option)["reused_bytes"] > 0
        connection.execute("INSERT INTO cards VALUES (%s)", [values[2]])
        wait_until_archived(repository, query_value(connection, "SELECT tallydb_last_commit_index()"))
    assert dump_rows(repository, "--dir", group.directory, *key_option) == [
        ("cards", {"number": value}) for value in values]
    result = run_tallydb("backup", "--dir", group.directory, "--repository", tmp_path / "plain", check=False)
    assert "--key-file" in result.stderr
    group.stop()

    def has_plaintext(directory):
        return any(value.encode() in path.read_bytes()
                   for path in directory.rglob("*") if path.is_file() for value in values)

    assert has_plaintext(group.nodes[0].data_directory / "engine") and not has_plaintext(repository)
    with restore_and_connect(group, repository, *key_option) as restored:
        assert sorted(query_value(restored, "SELECT array_agg(number) FROM cards")) == sorted(values)
    assert "--key-file" in get_restore_error(group, repository)
    assert "another key" in get_restore_error(group, repository, "--key-file", other_key_path)
    verification = ["repository", "verify", "--repository", repository, *key_option]
    run_tallydb(*verification)
    invert_middle_byte(next(repository.glob("backups/*/engine/*.sst")))
    assert "authentication of" in run_tallydb(*verification, check=False).stderr


def test_encrypted_repository_refuses_modified_renamed_and_foreign_files(
        start_archiving_group, start_group, repository, tmp_path):
    key_path = tmp_path / "key"
    key_path.write_text(secrets.token_hex(32))
    key_option = ["--key-file", key_path]
    group = start_archiving_group(repository_key_file=key_path)
    create_backup(start_group(1).nodes[0], tmp_path / "foreign", *key_option)
    with group.connect() as connection:
        commit_event(connection, 1)
        create_backup(group.nodes[0], repository, *key_option)
        for number in (2, 3):
            wait_until_archived(repository, commit_event(connection, number))
        target_time = query_value(connection, "SELECT now()::text")
    group.stop()

    backup, = repository.glob("backups/0*")
    for path in [path for path in backup.rglob("*") if path.is_file()]:
        invert_middle_byte(path)
        assert f"authentication of {path}" in get_restore_error(group, repository, *key_option)
        invert_middle_byte(path)

    _, _, path = list_archive_files(repository)[-1]
    path.rename(path.with_name(f"{path.name.rsplit('_', 2)[0]}_{2**53}_{2**53}.entries"))
    assert "authentication of" in get_restore_error(group, repository, *key_option, "--to-time", target_time)

    backup = backup.rename(backup.with_name(f"{10**6:014}"))
    assert "was renamed" in get_restore_error(group, repository, *key_option)

    shutil.rmtree(backup)
    shutil.move(next(tmp_path.glob("foreign/backups/0*")), backup.parent)
    assert "description failed" in get_restore_error(group, repository, *key_option)
