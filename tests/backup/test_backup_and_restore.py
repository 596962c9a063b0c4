"""`tallydb backup`, log archiving, `tallydb restore` and `tallydb verify --repository`."""

import json
import os
import shutil
import urllib.request

import psycopg
import pytest

from support.benchmark_process import BenchmarkProcess
from support.commands import run_tallydb
from support.replica_group import HOST, query_value
from support.repository import (commit_event, create_backup, create_restore_target, get_restore_error,
                                invert_middle_byte, list_archive_files, list_events, restore_and_connect,
                                wait_until_archived)
from support.waiting import wait_until

LEDGER_SUMMARY = (
    "SELECT (SELECT sum(balance) FROM accounts), (SELECT sum(version) FROM accounts),"
    " (SELECT count(*) FROM transfers)"
)


def test_backup_under_load_restores_a_consistent_ledger_with_its_open_prepare(group, repository):
    with BenchmarkProcess(group, workload="transfer", accounts=2000, connections=64) as benchmark:
        benchmark.wait_for_commits()
        with group.connect() as connection:
            commit_event(connection, 1)
            connection.execute("BEGIN; INSERT INTO events VALUES (2); PREPARE TRANSACTION 'open'")
            total_balance, _, earlier_transfer_count = connection.execute(LEDGER_SUMMARY).fetchone()
        group.wait_for_replicas()
        create_backup(group.get_replicas()[0], repository)
        benchmark.finish()

    with restore_and_connect(group, repository) as restored:
        balance, version_sum, transfer_count = restored.execute(LEDGER_SUMMARY).fetchone()
        assert (balance, version_sum) == (total_balance, 2 * transfer_count)
        assert transfer_count >= earlier_transfer_count
        restored.execute("SET lock_timeout = 50")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            restored.execute("INSERT INTO events VALUES (2)")
        restored.execute("COMMIT PREPARED 'open'")
        assert list_events(restored) == [1, 2]
    with group.connect() as connection:
        assert query_value(connection, "SELECT gid FROM pg_prepared_xacts") == "open"


def test_incremental_backup_copies_only_new_files_and_outlives_its_predecessor(start_group, repository):
    group = start_group(1)
    with group.connect() as connection:
        commit_event(connection, 0)
        connection.execute("INSERT INTO events SELECT generate_series(1, 20000)")
        assert create_backup(group.nodes[0], repository)["reused_bytes"] == 0
        commit_event(connection, -1)

    def create_small_backup():
        backup = create_backup(group.nodes[0], repository)
        return backup["copied_bytes"] < backup["reused_bytes"] / 4

    # A compaction can rewrite the table file once, after the first backup.
    wait_until(create_small_backup, "a backup reuses most bytes", timeout_seconds=10)
    shutil.rmtree(min(repository.glob("backups/0*")))
    with restore_and_connect(group, repository) as restored:
        assert list_events(restored) == list(range(-1, 20001))
    assert create_backup(group.nodes[0], repository, "--full")["reused_bytes"] == 0


def test_restores_to_an_index_or_a_time_across_a_failover(start_archiving_group, repository):
    group = start_archiving_group(4)
    with group.connect() as connection:
        early_index = commit_event(connection, 0) - 1
        create_backup(group.wait_for_primary(), repository)
        first_index = commit_event(connection, 1)
        commit_event(connection, 2)
        time_after_second = query_value(connection, "SELECT clock_timestamp()::text")
    group.wait_for_primary().kill()
    group.wait_for_primary()
    with group.connect() as connection:
        last_index = commit_event(connection, 3)
    wait_until_archived(repository, last_index)

    for arguments, expected in [
        (["--to-index", first_index], [0, 1]),
        (["--to-time", time_after_second], [0, 1, 2]),
        ([], [0, 1, 2, 3]),
    ]:
        with restore_and_connect(group, repository, *arguments) as restored:
            assert list_events(restored) == expected
    assert "before the oldest backup" in get_restore_error(group, repository, "--to-index", early_index)
    assert "ends before the target" in get_restore_error(
        group, repository, "--to-time", "2999-01-01T00:00:00Z"
    )
    assert "UTC offset" in get_restore_error(group, repository, "--to-time", "2027-01-06 09:30:00")


def test_archive_holds_purged_entries_and_large_transactions(start_archiving_group, repository):
    group = start_archiving_group()
    node = group.nodes[0]
    create_backup(node, repository)
    with group.connect() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        insert = "INSERT INTO documents SELECT id, repeat('x', 1000) FROM generate_series({}, {}) AS id"
        connection.execute(insert.format(1, 20000))
        connection.execute(f"BEGIN; {insert.format(20001, 40000)}; PREPARE TRANSACTION 'large'")
        last_index = commit_event(connection, 1)
    wait_until(lambda: group.get_node_status(node)["first_log_index"] > last_index // 2, "the log is purged")
    group.stop()

    report = json.loads(
        run_tallydb("verify", "--data-dir", node.data_directory, "--repository", repository, "--json").stdout
    )
    assert report["backup_row_count"] > 20000
    with restore_and_connect(group, repository) as restored:
        restored.execute("COMMIT PREPARED 'large'")
        assert query_value(restored, "SELECT count(*) FROM documents") == 40000


def test_log_is_not_purged_while_the_archive_is_unavailable(start_archiving_group, repository):
    repository.write_text("a file in place of the directory")
    group = start_archiving_group()
    with group.connect() as connection:
        connection.execute("CREATE TABLE documents (body text)")
        for _ in range(8):
            connection.execute("INSERT INTO documents VALUES (repeat('x', 500000))")
    group.stop()
    group.start()
    assert group.get_node_status(group.nodes[0])["first_log_index"] == 1
    with urllib.request.urlopen(f"http://{HOST}:{group.nodes[0].sql_port + 20}/metrics") as response:
        assert b"\ntallydb_log_archived_index 0\n" in response.read()

    repository.unlink()
    run_tallydb("repository", "create", "--dir", group.directory, "--repository", repository)
    wait_until(lambda: group.get_node_status(group.nodes[0])["first_log_index"] > 1, "the log is purged")
    assert list_archive_files(repository)[0][0] == 1


def test_unmounted_archive_is_not_replaced_by_a_new_one(start_archiving_group, repository):
    group = start_archiving_group()
    create_backup(group.nodes[0], repository)
    with group.connect() as connection:
        commit_event(connection, 0)
    group.stop()
    unmounted_path = repository.rename(repository.with_suffix(".unmounted"))
    group.start()
    with group.connect() as connection:
        commit_event(connection, 1)
    group.stop()
    assert not repository.exists()

    unmounted_path.rename(repository)
    group.start()
    group.stop()
    with restore_and_connect(group, repository) as restored:
        assert list_events(restored) == [0, 1]


def test_backups_of_one_state_are_all_kept(start_group, repository):
    group = start_group(1)
    with group.connect() as connection:
        commit_event(connection, 0)
    for _ in range(3):
        create_backup(group.nodes[0], repository)

    *old_backups, _ = sorted(repository.glob("backups/0*"))
    assert len(old_backups) == 2
    for backup in old_backups:
        (backup / "description").write_text("damaged")
    with restore_and_connect(group, repository) as restored:
        assert list_events(restored) == [0]


def test_refuses_a_damaged_or_incomplete_repository(start_archiving_group, repository):
    group = start_archiving_group()
    create_backup(group.nodes[0], repository)
    with group.connect() as connection:
        indexes = []
        for number in range(3):
            indexes.append(commit_event(connection, number))
            wait_until_archived(repository, indexes[-1])
    group.stop()
    middle_path = next(
        path for _, last_index, path in list_archive_files(repository) if last_index == indexes[1]
    )

    invert_middle_byte(middle_path)
    assert "checksum mismatch" in get_restore_error(group, repository)
    middle_path.unlink()
    assert f"--to-index {indexes[0]} " in get_restore_error(group, repository)
    invert_middle_byte(max(repository.glob("backups/*/engine/*.sst"), key=lambda path: path.stat().st_size))
    error = get_restore_error(group, repository, "--to-index", indexes[0])
    assert "checksum mismatch" in error and str(repository) in error


def test_restored_copy_cannot_reach_the_old_group_or_its_repository(start_group, repository):
    group = start_group(1)
    create_backup(group.nodes[0], repository)
    with create_restore_target(group, repository) as node:
        node.create("restore", "--repository", repository)
        node.start().close()

        result = run_tallydb(
            "backup", "--data-dir", node.data_directory, "--repository", repository, check=False
        )
        assert "belongs to group" in result.stderr
        result = run_tallydb(
            "backup",
            "--peer",
            group.get_node_status(group.nodes[0])["peer_address"],
            "--credentials",
            node.data_directory / "group.pem",
            "--repository",
            repository.parent / "other",
            check=False,
        )
        assert result.returncode == 1
        assert "is not empty" in node.create("restore", "--repository", repository, check=False).stderr


def test_repository_is_verified_and_expired_without_a_node(start_archiving_group, repository):
    group = start_archiving_group()
    backup_indexes = []
    with group.connect() as connection:
        for number in range(3):
            backup_indexes.append(create_backup(group.nodes[0], repository)["index"])
            wait_until_archived(repository, commit_event(connection, number))
    group.stop()

    def run_command(*arguments, **options):
        return run_tallydb("repository", *arguments, "--repository", repository, "--json", **options)

    assert json.loads(run_command("verify").stdout)["first_index"] == backup_indexes[0]
    report = json.loads(run_command("expire", "--keep", 2).stdout)
    assert report["backup_count"] == 1 and report["archive_file_count"] > 0
    assert json.loads(run_command("verify").stdout)["first_index"] == backup_indexes[1]
    with restore_and_connect(group, repository, "--to-index", backup_indexes[2] - 1) as restored:
        assert list_events(restored) == [0]

    invert_middle_byte(list_archive_files(repository)[-1][2])
    assert "checksum mismatch" in run_command("verify", check=False).stderr
    invert_middle_byte(max(repository.glob("backups/*/engine/MANIFEST-*")))
    assert run_command("expire", "--keep", 1, check=False).returncode == 1
    assert len(list(repository.glob("backups/0*"))) == 2


def test_expiry_keeps_the_entries_that_the_backups_of_a_separate_archive_need(
    start_archiving_group, repository, tmp_path
):
    group, second_repository = start_archiving_group(), tmp_path / "second"
    first_index = create_backup(group.nodes[0], repository)["index"]
    with group.connect() as connection:
        for number in range(3):
            wait_until_archived(repository, commit_event(connection, number))
    create_backup(group.nodes[0], second_repository)
    group.stop()

    run_tallydb("repository", "expire", "--repository", second_repository, "--archive", repository,
                "--keep", 1)
    report = json.loads(run_tallydb("repository", "verify", "--repository", repository, "--json").stdout)
    assert report["first_index"] == first_index


def test_full_backup_keeps_no_link_of_an_interrupted_one(start_group, repository):
    node = start_group(1).nodes[0]
    first_path = create_backup(node, repository)["path"]
    shutil.copytree(first_path, repository / "backups/incomplete", copy_function=os.link,
                    ignore=shutil.ignore_patterns("[A-Z]*"))
    create_backup(node, repository, "--full")

    assert {path.stat().st_nlink for path in repository.glob("backups/0*/engine/*.sst")} == {1}
