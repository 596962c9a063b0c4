"""A restore yields a state that the group had, with every archived commit, or is refused."""

import os
import shutil

import pytest

from support.commands import run_tallydb
from support.replica_group import query_value
from support.repository import (commit_event, commit_events, create_backup, create_restore_target,
                                get_gap_entry_count, get_restore_error, list_archive_files, list_events,
                                purge_log_beyond, restore_and_connect, wait_until_archived,
                                write_log_segments)
from support.waiting import wait_until

SERVICE_USER_ID = 54321


def get_backup_error(node, repository):
    result = run_tallydb("backup", "--data-dir", node.data_directory, "--repository", repository, check=False)
    assert result.returncode == 1
    return result.stderr


def force_new_group(node, **options):
    return run_tallydb("force-new-group", "--data-dir", node.data_directory, "--confirm", **options)


def list_owners(directory):
    return {path.lstat().st_uid for path in [directory, *directory.rglob("*")]}


def test_replicas_supply_the_entries_that_a_seeded_primary_lacks(start_archiving_group, repository):
    group = start_archiving_group(4)
    primary, seeded_node = group.wait_for_primary(), group.get_replicas()[0]
    create_backup(primary, repository)
    seeded_node.kill()
    purge_log_beyond(group, commit_events(group, [0]))
    unmounted_path = repository.rename(repository.with_suffix(".unmounted"))
    commit_events(group, [1])
    group.start()
    group.wait_for_replicas()
    group.promote_node(seeded_node)
    unmounted_path.rename(repository)
    purge_log_beyond(group, commit_events(group, [2]), primary)

    with restore_and_connect(group, repository) as restored:
        assert list_events(restored) == [0, 1, 2]


def test_gap_is_reported_until_the_next_backup(start_archiving_group, repository):
    group = start_archiving_group()
    backup_repository = repository.with_name("backups")
    create_backup(group.nodes[0], backup_repository)
    index = commit_events(group, [0])
    purge_log_beyond(group, index)
    group.stop()
    next(path for _, last_index, path in list_archive_files(repository) if last_index >= index).unlink()
    group.start()

    wait_until(lambda: get_gap_entry_count(group.nodes[0]) > 0, "the gap is reported")
    create_backup(group.nodes[0], backup_repository)
    wait_until(lambda: get_gap_entry_count(group.nodes[0]) == 0, "the gap precedes the newest backup")


def test_restore_notices_that_the_last_archive_files_are_missing(start_archiving_group, repository):
    group = start_archiving_group()
    create_backup(group.nodes[0], repository)
    commit_events(group, [0])
    group.stop()
    list_archive_files(repository)[-1][2].unlink()

    assert "is missing from the repository" in get_restore_error(group, repository)


def test_backup_does_not_replace_an_unmounted_repository(group, repository):
    create_backup(group.nodes[0], repository)
    group.wait_for_replicas()
    shutil.rmtree(repository)
    repository.mkdir()

    assert "mount it" in get_backup_error(group.nodes[1], repository)
    assert not list(repository.iterdir())
    create_backup(group.nodes[1], repository, "--create")


def test_new_node_keeps_its_log_while_the_archive_is_unmounted(start_archiving_group, repository):
    group = start_archiving_group(3, engine_sync_interval_ms=20)
    wait_until_archived(repository, commit_events(group, [0]))
    new_node = group.get_replicas()[0]
    new_node.kill()
    shutil.rmtree(new_node.data_directory)
    log_path = new_node.data_directory.with_suffix(".log")
    log_path.unlink()
    unmounted_path = repository.rename(repository.with_suffix(".unmounted"))
    repository.mkdir()
    group.start()
    group.wait_for_replicas()
    index = commit_events(group, [1])
    with group.connect() as connection:
        write_log_segments(connection)

    wait_until(lambda: "mount it" in log_path.read_text(), "the new node reports the missing repository")
    assert "mount it" in get_backup_error(new_node, repository)
    assert not list(repository.iterdir())
    assert group.get_node_status(new_node)["first_log_index"] <= index
    unmounted_path.rename(repository)
    purge_log_beyond(group, index, new_node)


def test_restore_uses_a_separate_archive_or_names_it(start_archiving_group, repository):
    group = start_archiving_group()
    backup_repository = repository.with_name("backups")
    commit_events(group, [0])
    backup_index = create_backup(group.nodes[0], backup_repository)["index"]
    commit_events(group, [1])
    group.stop()
    with restore_and_connect(group, backup_repository) as restored:
        assert list_events(restored) == [0, 1]

    shutil.rmtree(repository)
    assert "--archive" in get_restore_error(group, backup_repository)
    with restore_and_connect(group, backup_repository, "--to-index", backup_index) as restored:
        assert list_events(restored) == [0]


def test_backup_into_a_former_archive_records_the_new_one_while_that_is_unavailable(
        start_archiving_group, repository):
    group = start_archiving_group()
    commit_events(group, [0])
    group.stop()
    volume = repository.with_name("volume")
    volume.touch()
    group.settings["log_archive_directory"] = volume / "archive"
    config_path = group.nodes[0].data_directory / "tallydb.toml"
    config_path.write_text(config_path.read_text().replace(str(repository), str(volume / "archive")))
    group.start()
    create_backup(group.nodes[0], repository)
    volume.unlink()
    volume.mkdir()
    run_tallydb("repository", "create", "--dir", group.directory, "--repository", volume / "archive")
    commit_events(group, [1])
    group.stop()

    with restore_and_connect(group, repository) as restored:
        assert list_events(restored) == [0, 1]


@pytest.mark.parametrize("has_archive", [True, False])
def test_repository_refuses_a_group_that_returned_to_a_snapshot(
        start_archiving_group, start_group, repository, has_archive):
    group = start_archiving_group() if has_archive else start_group(1)
    node, snapshot_path = group.nodes[0], repository.with_name("snapshot")
    group.stop()
    shutil.copytree(node.data_directory, snapshot_path)
    group.start()
    commit_events(group, range(5))
    create_backup(node, repository)
    group.stop()
    shutil.rmtree(node.data_directory)
    shutil.move(snapshot_path, node.data_directory)
    node.confirm_directory()
    unmounted_path = repository.rename(repository.with_name("unmounted"))
    group.start()  # In the same epoch as the abandoned history.
    commit_events(group, [100])
    other_repository = repository.with_name("other")
    other_index = create_backup(node, other_repository)["index"]
    unmounted_path.rename(repository)
    commit_events(group, range(101, 120))

    assert "different histories" in get_backup_error(node, repository)
    group.stop()
    if has_archive:
        assert "abandoned" in get_restore_error(group, repository)
        error = get_restore_error(group, other_repository, "--archive", repository,
                                  "--to-index", other_index + 1)
        assert "different histories" in error


def test_restores_to_a_time_at_which_the_group_was_idle(start_archiving_group, repository):
    group = start_archiving_group()
    create_backup(group.nodes[0], repository)
    with group.connect() as connection:
        index = commit_event(connection, 0)
        target_time = query_value(connection, "SELECT clock_timestamp()::text")

    def try_restore():
        with create_restore_target(group, repository) as node:
            return node.create("restore", "--repository", repository, "--to-time", target_time, check=False)

    wait_until(lambda: f"index {index}," in try_restore().stdout, "the archive covers the target time")


def test_node_stops_while_its_archive_hangs(start_archiving_group, repository):
    group = start_archiving_group()
    wait_until_archived(repository, commit_events(group, [0]))
    os.mkfifo(repository / "pipe")
    (repository / "pipe").rename(repository / "group")  # Opening it blocks.
    commit_events(group, [1])

    group.nodes[0].stop()
    assert "the archive does not respond" in (group.directory / "node0.log").read_text()


def test_forced_group_needs_a_lost_majority_and_then_archives(start_archiving_group, repository):
    group = start_archiving_group(4)
    commit_events(group, [0])
    group.wait_for_replicas()
    survivor = group.get_replicas()[0]
    survivor.stop()
    assert "has not lost its majority" in force_new_group(survivor, check=False).stderr

    group.kill()
    force_new_group(survivor)
    [new_repository] = repository.glob("group-*")
    with survivor.run_alone():
        group.wait_for_primary()
        create_backup(survivor, new_repository)
        purge_log_beyond(group, commit_events(group, [1]))
    with restore_and_connect(group, new_repository) as restored:
        assert list_events(restored) == [0, 1]


def test_forced_group_refuses_a_log_that_ends_before_the_engine(start_group, tmp_path):
    group = start_group(1)
    log_directory = group.nodes[0].data_directory / "log"
    group.stop()
    shutil.copytree(log_directory, tmp_path / "log")
    group.start()
    group.stop()
    shutil.rmtree(log_directory)
    shutil.move(tmp_path / "log", log_directory)

    assert "whole transactions" in force_new_group(group.nodes[0], check=False).stderr


def test_forced_group_names_a_damaged_or_missing_engine(start_group):
    group = start_group(1, scrub_interval_seconds=1, engine_sync_interval_ms=1)
    node = group.nodes[0]
    engine_directory = node.data_directory / "engine"
    format_content = (engine_directory / "FORMAT").read_bytes()
    (engine_directory / "FORMAT").unlink()
    wait_until((node.data_directory / "engine_damage").exists, "the scrub finds the damage")
    group.kill()
    (engine_directory / "FORMAT").write_bytes(format_content)
    assert "is damaged" in run_tallydb("force-new-group", "--data-dir", node.data_directory).stdout

    engine_directory.rename(node.data_directory / "seed")
    assert "during a seed" in force_new_group(node, check=False).stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_commands_of_root_keep_the_owner_of_unrelated_files(start_group, repository):
    group = start_group(1)
    unrelated_directory = repository / "dumps"
    unrelated_directory.mkdir(parents=True)
    (unrelated_directory / "payroll").touch()
    os.chown(repository, SERVICE_USER_ID, SERVICE_USER_ID)

    create_backup(group.nodes[0], repository)
    for arguments in (["restore", "--repository", repository], ["init"], ["force-new-group"]):
        assert run_tallydb(*arguments, "--data-dir", repository, check=False).returncode == 1

    assert list_owners(unrelated_directory) == {0}
    assert list_owners(repository / "backups") == {SERVICE_USER_ID}


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_commands_of_root_leave_files_of_the_directory_owner(start_group, repository):
    group = start_group(1)
    node = group.nodes[0]
    os.chown(repository.parent, SERVICE_USER_ID, SERVICE_USER_ID)
    create_backup(node, repository)
    with create_restore_target(group, repository) as restored:
        restored.create("restore", "--repository", repository)
        assert list_owners(repository.parent) == {SERVICE_USER_ID}

    group.stop()
    os.chown(node.data_directory, SERVICE_USER_ID, SERVICE_USER_ID)
    force_new_group(node)
    assert list_owners(node.data_directory) == {SERVICE_USER_ID}
