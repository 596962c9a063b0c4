"""A command succeeds only if nothing that it can read shows later commits or a running group."""

import json
import os
import shutil
import subprocess

import psycopg
import pytest

from backup.test_archive_identity import list_restored_events
from backup.test_archive_registry import pause_process, start_backup
from operations.test_fleet_restore import Fleet
from support.commands import run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.replica_group import HOST
from support.repository import (commit_events, create_backup, get_restore_error, list_archive_files,
                                list_events)
from support.waiting import wait_until

STALL_TEXT = "does not archive its log"


def force_group(node, *arguments):
    return run_tallydb("force-new-group", "--data-dir", node.data_directory, "--confirm", *arguments,
                       check=False)


def list_events_of_forced_group(node):
    with node.run_alone(), node.group.wait_for_primary().connect() as connection:
        return list_events(connection)


def test_restore_refuses_a_repository_beside_one_with_a_later_backup(start_group, repository):
    group, newer_repository = start_group(1), repository.with_name("newer")
    commit_events(group, [0])
    create_backup(group.nodes[0], repository)
    commit_events(group, [1])
    create_backup(group.nodes[0], newer_repository)

    assert f'"{newer_repository}" has later commits' in get_restore_error(group, repository)
    assert list_restored_events(group, repository, "--accept-missing-commits") == [0]
    assert list_restored_events(group, newer_repository) == [0, 1]


def test_restore_refuses_a_repository_beside_a_later_one_with_another_key(start_group, repository):
    group, key_path = start_group(1), repository.with_name("key")
    key_path.write_text("ab" * 32)
    create_backup(group.nodes[0], repository)
    commit_events(group, [0])
    create_backup(group.nodes[0], repository.with_name("encrypted"), "--key-file", key_path)

    assert "has later commits" in get_restore_error(group, repository)


def test_forced_group_has_the_commits_of_the_archive(start_archiving_group, repository):
    group = start_archiving_group(3)
    commit_events(group, [0])
    group.wait_for_replicas()
    survivor, other_survivor = group.get_replicas()
    survivor.stop()
    commit_events(group, [1, 2], repository)
    group.kill()

    assert force_group(survivor).returncode == 0
    assert list_events_of_forced_group(survivor) == [0, 1, 2]
    assert "has already continued this group" in force_group(other_survivor).stderr
    assert force_group(other_survivor, "--accept-running-group").returncode == 0


def test_archive_replaces_the_uncommitted_tail_of_a_former_primary(start_archiving_group, repository):
    group = start_archiving_group(4)
    commit_events(group, [0], repository)
    group.wait_for_replicas()
    survivor, replicas = group.wait_for_primary(), group.get_replicas()
    with survivor.connect() as connection:
        for replica in replicas:
            replica.kill()
        with pytest.raises(psycopg.Error):
            connection.execute("INSERT INTO events VALUES (100)")
    survivor.kill()
    with replicas[0].run_alone(), replicas[1].run_alone(), replicas[2].run_alone():
        group.wait_for_primary([survivor])
        commit_events(group, [1, 2], repository)

    assert force_group(survivor).returncode == 0
    assert list_events_of_forced_group(survivor) == [0, 1, 2]


def test_survivor_behind_a_gap_is_refused_and_can_rejoin(start_archiving_group, repository):
    group = start_archiving_group(4)
    commit_events(group, [0])
    group.wait_for_replicas()
    survivor, successor, _ = group.get_replicas()
    survivor.stop()
    group.promote_node(successor)
    commit_events(group, [1], repository)
    missing_index = commit_events(group, [2], repository)
    commit_events(group, [3], repository)
    group.kill()
    for first_index, last_index, path in list_archive_files(repository):
        if first_index <= missing_index <= last_index:
            path.unlink()

    assert "--accept-missing-commits" in force_group(survivor).stderr
    group.start()
    commit_events(group, [4])
    group.wait_for_replicas()
    run_tallydb("compare", "--dir", group.directory)


def test_survivor_is_refused_if_only_a_progress_record_shows_later_commits(start_archiving_group, repository):
    group = start_archiving_group(4)
    commit_events(group, [0])
    group.wait_for_replicas()
    survivor = group.get_replicas()[0]
    survivor.stop()
    missing_index = commit_events(group, [1], repository)
    group.stop()
    for _, last_index, path in list_archive_files(repository):
        if last_index >= missing_index:
            path.unlink()

    assert "--accept-missing-commits" in force_group(survivor).stderr


def test_survivor_behind_a_backup_is_forced_only_by_an_option(start_group, repository):
    group = start_group(3)
    commit_events(group, [0])
    create_backup(group.wait_for_primary(), repository)
    group.wait_for_replicas()
    survivor = group.get_replicas()[0]
    survivor.kill()
    commit_events(group, [1])
    create_backup(group.wait_for_primary(), repository)
    group.kill()

    assert f'"{repository}" has commits' in force_group(survivor).stderr
    assert force_group(survivor, "--accept-missing-commits").returncode == 0
    assert list_events_of_forced_group(survivor) == [0]
    assert "`force-new-group` has abandoned" in get_restore_error(group, repository)


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_isolated_node_sees_the_primary_in_the_archive(start_archiving_group, repository):
    group = start_archiving_group(3)
    commit_events(group, [0], repository)
    node = group.get_replicas()[0]
    wait_until(lambda: len(list(repository.glob("archive/*.progress"))) == 3, "every node has a record")
    node.stop()

    result = subprocess.run(["unshare", "--net", TALLYDB_EXECUTABLE, "force-new-group", "--data-dir",
                             node.data_directory, "--confirm"], capture_output=True, text=True)

    assert result.returncode == 1 and "its primary archives to" in result.stderr


@pytest.mark.long
@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_isolated_node_waits_for_the_longer_interval_of_the_primary(start_group, repository):
    group = start_group(1, log_archive_directory=repository, log_archive_interval_ms=6000)
    [node] = group.nodes
    commit_events(group, [0])
    group.stop()
    copy_directory = copy_stopped_node(node, "copy")
    config_path = copy_directory / "tallydb.toml"
    config_path.write_text(config_path.read_text().replace("interval_ms = 6000", "interval_ms = 10"))
    group.start()
    commit_events(group, [1], repository)

    assert "interval_ms = 10" in config_path.read_text()
    assert "its primary archives to" in force_copy(copy_directory).stderr


@pytest.mark.parametrize("is_hung", [False, True])
def test_status_reports_a_stopped_archiver(start_archiving_group, repository, is_hung):
    group = start_archiving_group()
    commit_events(group, [0], repository)

    def get_status(*arguments):
        return run_tallydb("status", "--dir", group.directory, *arguments).stdout

    assert STALL_TEXT not in get_status()
    group_file = (repository / "group").rename(repository / "group.original")
    if is_hung:
        os.mkfifo(repository / "group")
    commit_events(group, [1])
    wait_until(lambda: STALL_TEXT in get_status(), "status reports the archive")
    assert str(repository) in json.loads(get_status("--json"))["nodes"][0]["archive_error"]
    if not is_hung:
        group_file.rename(repository / "group")
        wait_until(lambda: STALL_TEXT not in get_status(), "the archiver resumes")
    group.kill()


def test_fleet_reports_a_missing_archive_and_refuses_that_of_another_group(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        fleet.execute("wallets", "SELECT 1")
        archive = fleet.repositories / "wallets"
        archive.rename(fleet.repositories / "unmounted")
        wait_until(lambda: f"wallets@a {STALL_TEXT}" in fleet.run("status", check=False).stdout,
                   "fleet status reports the archive")

        shutil.copytree(fleet.repositories / "merchants", archive, ignore=shutil.ignore_patterns("archive"))
        assert "belongs to group" in fleet.run("reload", "--machine", "a", check=False).stderr
        fleet.run("stop", "--machine", "a")
        assert "belongs to group" in fleet.run("start", "--machine", "a", check=False).stderr


def test_list_refuses_a_repository_beside_one_with_a_later_restore_point(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        repository, older_repository = fleet.repositories / "wallets", fleet.repositories / "older"
        run_tallydb("backup", "--data-dir", fleet.directory / "data/wallets@a", "--repository", repository)
        fleet.stop()
        shutil.copytree(repository, older_repository)
        fleet.start("a")
        fleet.execute("wallets", "INSERT INTO accounts VALUES ('a', 1) ON CONFLICT DO NOTHING")
        fleet.stop()
        run_tallydb("repository", "list", "--repository", older_repository)
        fleet.start("a")
        fleet.run("restore-point", "--name", "later", "--hold-ms", 5000)

    assert "later" in run_tallydb("repository", "list", "--repository", repository).stdout
    result = run_tallydb("repository", "list", "--repository", older_repository, check=False)
    assert result.returncode == 1 and f'"{repository}" has later commits' in result.stderr
    run_tallydb("repository", "list", "--repository", older_repository, "--accept-missing-commits")


def test_reader_cannot_abandon_a_repository_with_a_new_one_at_its_path(start_archiving_group, repository):
    group, credentials = start_archiving_group(), repository.with_name("reader.pem")
    create_backup(group.nodes[0], repository)
    run_tallydb("credentials", "issue-reader", "--data-dir", group.nodes[0].data_directory,
                "--name", "backup", "--output", credentials)
    repository.rename(repository.with_name("unmounted"))

    result = run_tallydb("backup", "--peer", f"{HOST}:{group.base_port + 10}", "--credentials", credentials,
                         "--repository", repository, "--create", check=False)

    assert result.returncode == 1 and "do not permit abandoning" in result.stderr
    commit_events(group, [0])
    group.stop()  # The archiver runs a last round.
    assert not list_archive_files(repository)
    group.start()
    create_backup(group.nodes[0], repository)
    commit_events(group, [1], repository)
    assert list_restored_events(group, repository) == [0, 1]


def test_backup_is_registered_after_a_key_rotation(start_archiving_group, repository):
    group = start_archiving_group(3)
    commit_events(group, [0], repository)
    group.wait_for_replicas()
    primary, (node, other_node) = group.wait_for_primary(), group.get_replicas()
    primary.kill()
    other_node.kill()
    with start_backup(node, repository) as backup:
        wait_until(lambda: list(repository.glob("backups/0*")), "the backup waits for a primary")
        with pause_process(backup):
            group.start()
            wait_until(lambda: run_tallydb("credentials", "rotate-key", "--dir", group.directory),
                       "the rotation", ignored_errors=AssertionError)
        assert (backup.wait(), backup.stderr.read()) == (0, "")
    commit_events(group, [1], repository)

    assert list_restored_events(group, repository) == [0, 1]


def test_backup_fails_if_a_key_rotation_revokes_its_credentials(start_archiving_group, repository):
    group, credentials = start_archiving_group(3), repository.with_name("reader.pem")
    commit_events(group, [0], repository)
    group.wait_for_replicas()
    primary, (node, other_node) = group.wait_for_primary(), group.get_replicas()
    run_tallydb("credentials", "issue-reader", "--data-dir", node.data_directory,
                "--name", "backup", "--output", credentials)
    primary.kill()
    other_node.kill()
    command = [TALLYDB_EXECUTABLE, "backup", "--peer", f"{HOST}:{node.sql_port + 10}",
               "--credentials", credentials, "--repository", repository]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
        wait_until(lambda: list(repository.glob("backups/0*")), "the backup waits for a primary")
        with pause_process(backup):
            group.start()
            wait_until(lambda: run_tallydb("credentials", "rotate-key", "--dir", group.directory),
                       "the rotation", ignored_errors=AssertionError)
        assert backup.wait() == 1 and "with current credentials" in backup.stderr.read()


def test_restore_refuses_for_a_repository_that_only_the_registry_names(start_group, repository, tmp_path):
    group, other_repository = start_group(1), tmp_path / "other_volume" / "repository"
    other_repository.parent.mkdir()
    create_backup(group.nodes[0], other_repository)
    commit_events(group, [0])
    create_backup(group.nodes[0], repository)
    assert list_restored_events(group, repository) == [0]
    commit_events(group, [1])
    create_backup(group.nodes[0], other_repository)

    assert f'"{other_repository}" has later commits' in get_restore_error(group, repository)
    assert list_restored_events(group, repository, "--accept-missing-commits") == [0]


def test_restore_refuses_beside_a_later_archive_that_it_cannot_read(start_archiving_group, repository):
    group, older_repository = start_archiving_group(), repository.with_name("older")
    create_backup(group.nodes[0], repository)
    commit_events(group, [0], repository)
    group.stop()
    shutil.copytree(repository, older_repository)
    group.start()
    commit_events(group, [1], repository)
    group.stop()
    for path in [*repository.glob("archive/*.progress"), *repository.glob("archive/*/*.entries")]:
        path.unlink()
        path.symlink_to(path.name)  # ELOOP stands for EACCES, which root never gets.

    assert f'"{repository}" has later commits' in get_restore_error(group, older_repository)


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
def test_archive_continues_after_chown_of_an_id_file_of_another_user(start_archiving_group, repository):
    group = start_archiving_group()
    group.stop()
    for path in repository.glob("fingerprint-*"):
        path.unlink()
    os.chown(repository / "id", 54321, 54321)
    group.start()
    backup_repository = repository.with_name("backups")
    create_backup(group.nodes[0], backup_repository)
    commit_events(group, [0], repository)
    backup_repository.rename(repository.with_name("unmounted"))

    os.chown(repository / "id", 0, 0)

    commit_events(group, [1], repository)


def copy_stopped_node(node, name):
    return shutil.copytree(node.data_directory, node.data_directory.with_name(name))


def force_copy(data_directory, *arguments):
    return subprocess.run(["unshare", "--net", TALLYDB_EXECUTABLE, "force-new-group", "--data-dir",
                           data_directory, "--confirm", *arguments], capture_output=True, text=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_drill_leaves_the_repository_of_the_running_group_restorable(start_group, repository):
    group = start_group(1)
    [node] = group.nodes
    commit_events(group, [0])
    create_backup(node, repository)
    group.stop()
    first_copy, second_copy = copy_stopped_node(node, "first"), copy_stopped_node(node, "second")
    group.start()

    assert force_copy(first_copy, "--accept-running-group").returncode == 0
    assert list_restored_events(group, repository) == [0]

    assert force_copy(second_copy).returncode == 0  # Without an archive, nothing shows the primary.
    assert "`force-new-group` has abandoned" in get_restore_error(group, repository)
    result = run_tallydb("repository", "verify", "--repository", repository, check=False)
    assert "`force-new-group` has abandoned" in result.stderr
    commit_events(group, [1])
    create_backup(node, repository)
    assert list_restored_events(group, repository) == [0, 1]
    run_tallydb("repository", "verify", "--repository", repository)


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_copy_of_a_forced_node_is_refused(start_archiving_group, repository):
    group = start_archiving_group()
    [node] = group.nodes
    commit_events(group, [0], repository)
    group.stop()
    copy_directory = copy_stopped_node(node, "copy")
    assert force_group(node).returncode == 0
    with node.run_alone():
        wait_until(lambda: list(repository.glob("group-*/archive/*.progress")), "the forced group archives")

    assert "has already continued this group" in force_copy(copy_directory).stderr
