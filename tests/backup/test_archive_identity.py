"""A restore finds every archive that continues its backup, and no archive of another history."""

import contextlib
import os
import re
import shutil

import psycopg
import pytest

from support.commands import LOCAL_STORAGE_VARIABLES, run_tallydb
from support.http_endpoints import fetch_metrics
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import Node, ReplicaGroup, query_value
from support.repository import (commit_event, commit_events, create_backup, get_gap_entry_count,
                                get_restore_error, invert_middle_byte, list_archive_files, list_events,
                                purge_log_beyond, restore_and_connect, wait_until_archived)
from support.waiting import wait_until


def list_restored_events(group, repository, *arguments):
    with restore_and_connect(group, repository, *arguments) as restored:
        return list_events(restored)


def run_maintenance(name, repository, *arguments):
    return run_tallydb("repository", name, "--repository", repository, *arguments, check=False)


def start_with_archive(group, archive):
    """Starts the stopped group with another log_archive_directory."""
    run_tallydb("repository", "create", "--dir", group.directory, "--repository", archive)
    group.settings["log_archive_directory"] = archive
    for node in group.nodes:
        path = node.data_directory / "tallydb.toml"
        path.write_text(re.sub("(?m)^log_archive_directory.*", f'log_archive_directory = "{archive}"',
                               path.read_text()))
    group.start()


@contextlib.contextmanager
def abandon_history(group):
    """Afterwards, the only node returns to the volume snapshot from before."""
    directory = group.nodes[0].data_directory
    group.stop()
    snapshot_path = shutil.copytree(directory, directory.with_name("snapshot"))
    group.start()
    yield
    group.stop()
    shutil.rmtree(directory)
    shutil.move(snapshot_path, directory)
    group.nodes[0].confirm_directory()


@pytest.mark.parametrize("is_copy", [False, True])
def test_restore_follows_a_change_of_the_archive(start_archiving_group, repository, is_copy):
    group, archive = start_archiving_group(), repository.with_name("new-archive")
    create_backup(group.nodes[0], repository)
    index = commit_events(group, [0])
    group.stop()
    if is_copy:
        shutil.copytree(repository, archive)
    start_with_archive(group, archive)
    commit_events(group, [1])
    group.stop()
    assert list_restored_events(group, repository) == [0, 1]

    moved_archive = archive.rename(repository.with_name("moved"))
    assert "not available" in get_restore_error(group, repository)
    assert "not available" in run_maintenance("verify", repository).stderr
    assert list_restored_events(group, repository, "--archive", moved_archive) == [0, 1]
    assert list_restored_events(group, repository, "--to-index", index) == [0]


def test_backup_tells_the_archive_from_its_copy(start_archiving_group, repository):
    group, archive = start_archiving_group(), repository.with_name("new-archive")
    commit_events(group, [0])
    group.stop()
    shutil.copytree(repository, archive)
    start_with_archive(group, archive)
    create_backup(group.nodes[0], repository)
    commit_events(group, [1])
    group.stop()

    assert list_restored_events(group, repository) == [0, 1]


def test_restore_refuses_a_copy_at_the_path_of_the_archive(start_archiving_group, repository):
    group = start_archiving_group()
    commit_events(group, [0])
    group.stop()
    copy = shutil.copytree(repository, repository.with_name("copy"))
    group.start()
    create_backup(group.nodes[0], copy)
    commit_events(group, [1])
    group.stop()
    archive = repository.rename(repository.with_name("moved"))
    copy.rename(repository)

    assert "is a copy" in get_restore_error(group, repository)
    assert list_restored_events(group, repository, "--archive", archive) == [0, 1]


def test_restore_needs_the_successor_of_another_voter(start_archiving_group, repository):
    group, archive = start_archiving_group(3, log_archive_directory="archive"), repository.with_name("new")
    group.wait_for_replicas()
    create_backup(group.nodes[0], repository)
    run_tallydb("repository", "create", "--dir", group.directory, "--repository", archive)
    group.stop()
    path = group.nodes[1].data_directory / "tallydb.toml"
    path.write_text(path.read_text().replace('"archive"', f'"{archive}"'))
    for node in group.nodes[:2]:
        node.confirm_directory()
    with group.nodes[0].run_alone(), group.nodes[1].run_alone():  # `cluster start` would reset the setting.
        group.wait_for_primary()
        commit_events(group, [0], archive)
    shutil.rmtree(archive)

    assert "uses none of the available archives" in get_restore_error(group, repository)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_new_archive_waits_for_the_former_one_or_a_backup(start_archiving_group, repository, is_replaced):
    group, archive = start_archiving_group(), repository.with_name("new-archive")
    create_backup(group.nodes[0], repository)
    group.stop()
    unmounted_path = repository.rename(repository.with_name("unmounted"))
    start_with_archive(group, archive)
    index = commit_events(group, [0])
    wait_until(lambda: "no restore would find" in (group.directory / "node0.log").read_text(),
               "the archiver refuses")
    assert fetch_metrics(group.nodes[0])["tallydb_log_archive_lag_entries"] > 0
    assert not list_archive_files(archive)

    if is_replaced:
        create_backup(group.nodes[0], repository, "--create")
    else:
        unmounted_path.rename(repository)
    wait_until_archived(archive, index)
    commit_events(group, [1], archive)
    group.kill()
    assert list_restored_events(group, repository) == [0, 1]


def test_archive_can_be_replaced_while_commits_lack_disk_space(start_archiving_group, repository):
    group, archive = start_archiving_group(), repository.with_name("new-archive")
    create_backup(group.nodes[0], repository)
    index = commit_events(group, [0])
    group.stop()
    shutil.rmtree(repository)
    group.settings["minimum_free_space_mb"] = 10**8
    start_with_archive(group, archive)
    with pytest.raises(psycopg.errors.DiskFull):
        commit_events(group, [1])

    create_backup(group.nodes[0], archive, "--abandon-other-repositories")
    wait_until_archived(archive, index)
    assert list_restored_events(group, archive) == [0]


def test_former_archive_learns_its_successor_when_it_returns(start_archiving_group, repository):
    group, archive = start_archiving_group(), repository.with_name("new-archive")
    create_backup(group.nodes[0], repository)
    group.stop()
    unmounted_path = repository.rename(repository.with_name("unmounted"))
    start_with_archive(group, archive)
    create_backup(group.nodes[0], archive, "--abandon-other-repositories")
    commit_events(group, [0], archive)
    group.stop()

    unmounted_path.rename(repository)
    group.start()
    group.stop()
    assert list_restored_events(group, repository) == [0]


def test_voter_records_the_archive_of_a_member_that_joins(start_archiving_group, repository):
    group = start_archiving_group(3, log_archive_directory="archive")
    create_backup(group.nodes[0], repository)
    remote_repository = repository.rename(repository.with_name("remote"))  # No node can write there.
    group.nodes.append(Node(group, 3))
    group.start()
    archive = group.nodes[3].data_directory / "archive"
    commit_events(group, [0], archive)
    for node in group.nodes[:3]:
        (node.data_directory / "archive").rename(node.data_directory / "unmounted")
    commit_events(group, [1], archive)
    group.kill()
    for node in group.nodes[:3]:
        (node.data_directory / "unmounted").rename(node.data_directory / "archive")

    assert list_restored_events(group, remote_repository) == [0, 1]
    shutil.rmtree(archive)
    assert str(archive) in get_restore_error(group, remote_repository)


def test_restore_finds_the_first_archive_of_a_node_and_omits_a_retired_one(start_group, repository):
    group, archive = start_group(1), repository.with_name("archive")
    create_backup(group.nodes[0], repository)
    group.stop()
    start_with_archive(group, archive)
    commit_events(group, [0], archive)
    group.stop()
    assert list_restored_events(group, repository) == [0]

    group.settings["log_archive_directory"] = ""
    group.start()
    shutil.rmtree(archive)
    create_backup(group.nodes[0], repository)
    assert list_restored_events(group, repository) == [0]


@pytest.mark.parametrize("command", [["backup"], ["repository", "create"]])
def test_only_a_new_repository_on_the_data_volume_needs_an_option(start_group, repository, command):
    environment = {name: value for name, value in os.environ.items() if name not in LOCAL_STORAGE_VARIABLES}
    arguments = [*command, "--dir", start_group(1).directory, "--repository", repository]
    result = run_tallydb(*arguments, env=environment, check=False)
    assert result.returncode == 1 and "--allow-local-repository" in result.stderr
    assert not repository.exists()
    run_tallydb(*arguments, "--allow-local-repository", env=environment)
    run_tallydb(*arguments, env=environment)


def test_earlier_time_is_restored_from_the_archive_of_an_earlier_backup(start_archiving_group, repository):
    group, archive = start_archiving_group(), repository.with_name("new-archive")
    create_backup(group.nodes[0], repository)
    with group.connect() as connection:
        commit_event(connection, 0)
        target_time = query_value(connection, "SELECT clock_timestamp()::text")
    purge_log_beyond(group, commit_events(group, [1]))
    group.stop()
    start_with_archive(group, archive)
    create_backup(group.nodes[0], repository)
    group.stop()

    assert list_restored_events(group, repository, "--to-time", target_time) == [0]
    assert run_maintenance("verify", repository).returncode == 0


def test_restore_refuses_another_repository_at_the_path_of_the_archive(start_archiving_group, repository):
    group, backups = start_archiving_group(), repository.with_name("backups")
    create_backup(group.nodes[0], backups)
    commit_events(group, [0])
    group.stop()
    archive = repository.rename(repository.with_name("moved"))
    backups.rename(repository)

    assert "another repository" in get_restore_error(group, repository)
    assert list_restored_events(group, repository, "--archive", archive) == [0]


def test_restore_refuses_a_repository_that_has_lost_its_archive(start_archiving_group, repository):
    group = start_archiving_group()
    commit_events(group, [0, 1], repository)
    create_backup(group.nodes[0], repository)
    commit_events(group, [2])
    group.stop()

    invert_middle_byte(next(repository.glob("archive/*.progress")))
    assert "checksum mismatch" in get_restore_error(group, repository)
    shutil.rmtree(repository / "archive")
    assert "not available" in get_restore_error(group, repository)


@pytest.mark.parametrize("has_passed_archive", [False, True])
def test_archiver_refuses_an_expired_archive_of_an_abandoned_history(
        start_archiving_group, repository, has_passed_archive):
    group = start_archiving_group()
    with abandon_history(group):
        commit_events(group, range(20), repository)
        create_backup(group.nodes[0], repository)
        assert run_maintenance("expire", repository, "--keep", 1).returncode == 0
    unmounted_path = repository.rename(repository.with_name("unmounted"))
    group.start()
    commit_events(group, range(100, 140 if has_passed_archive else 101))
    unmounted_path.rename(repository)

    wait_until(lambda: "different histories" in (group.directory / "node0.log").read_text(),
               "the archiver refuses")
    group.stop()
    assert "abandoned" in get_restore_error(group, repository)


def test_archive_on_the_volume_of_the_node_shows_an_abandoned_backup(start_archiving_group, repository):
    group = start_archiving_group(log_archive_directory="archive")
    create_backup(group.nodes[0], repository)
    with abandon_history(group):
        commit_events(group, range(20))
        abandoned_path = create_backup(group.nodes[0], repository)["path"]
    group.start()
    commit_events(group, [100])
    group.stop()

    assert "different histories" in get_restore_error(group, repository)
    assert "different histories" in run_maintenance("verify", repository).stderr
    archive = group.nodes[0].data_directory / "archive"
    assert run_maintenance("expire", repository, "--archive", archive, "--keep", 1).returncode == 1
    shutil.rmtree(abandoned_path)
    assert list_restored_events(group, repository) == [100]


def test_successor_shows_that_the_former_archive_is_abandoned(start_archiving_group, repository):
    group = start_archiving_group()
    create_backup(group.nodes[0], repository)
    with abandon_history(group):
        commit_events(group, range(20))
    start_with_archive(group, repository.with_name("new-archive"))
    commit_events(group, [100])
    group.stop()

    assert "different histories" in get_restore_error(group, repository)
    shutil.rmtree(repository / "archive")
    assert list_restored_events(group, repository, "--archive", repository.with_name("new-archive")) == [100]


def test_backup_refuses_another_history_after_the_purge(start_group, repository):
    group = start_group(1, log_segment_size_mb=1, log_retention_seconds=0)
    with abandon_history(group):
        commit_events(group, [0])
        index = create_backup(group.nodes[0], repository)["index"]
    group.start()
    purge_log_beyond(group, max(index, commit_events(group, range(100, 110))))

    result = run_tallydb("backup", "--dir", group.directory, "--repository", repository, check=False)
    assert "different histories" in result.stderr


def test_gap_is_reported_despite_a_backup_with_another_archive(start_archiving_group, repository):
    group = start_archiving_group(2, log_archive_directory="archive")
    archives = [node.data_directory / "archive" for node in group.nodes]
    for node, archive in zip(group.nodes, archives):
        create_backup(node, archive)
    index = commit_events(group, [0])
    for node in group.nodes:
        purge_log_beyond(group, index, node)
    # The deleted files must not be the last ones, and no log may have their entries.
    paths = [next(path for _, last_index, path in list_archive_files(archive) if last_index >= index)
             for archive in archives]
    later_index = commit_events(group, [1])
    for node in group.nodes:
        purge_log_beyond(group, later_index, node)
    group.stop()
    for path in paths:
        path.unlink()
    group.start()
    create_backup(group.nodes[0], repository)
    group.wait_for_replicas()
    group.stop()
    group.start()

    wait_until(lambda: get_gap_entry_count(group.nodes[1]) > 0, "the gap is reported")
    assert get_gap_entry_count(group.nodes[0]) == 0


def test_seeded_node_fills_its_own_archive_from_those_of_the_members(start_archiving_group, repository):
    group = start_archiving_group(3, log_archive_directory="archive")
    node = group.get_replicas()[0]
    archive = node.data_directory / "archive"
    create_backup(node, repository)
    node.kill()
    index = commit_events(group, [0])
    purge_log_beyond(group, index)
    assert list_restored_events(group, repository) == [0]  # Although the archive of `node` has ended.
    group.start()
    commit_events(group, [1], archive)
    assert fetch_metrics(node)["tallydb_seeds_total"] == 1

    wait_until(lambda: run_maintenance("verify", repository, "--archive", archive).returncode == 0,
               "the gap is filled")
    assert list_restored_events(group, repository, "--archive", archive) == [0, 1]


@pytest.mark.parametrize("is_removed", [False, True])
def test_restore_needs_the_archives_of_the_other_voters(start_archiving_group, repository, is_removed):
    group = start_archiving_group(3, log_archive_directory="archive")
    primary, node = group.wait_for_primary(), group.get_replicas()[0]
    archive = node.data_directory / "archive"
    create_backup(node, repository)
    if is_removed:
        group.remove_node(node)
        arguments = ["verify", repository, "--archive", archive]
        wait_until(lambda: "was removed" in run_maintenance(*arguments).stderr,
                   "the archive records the removal")
    node.kill()
    commit_events(group, [0], primary.data_directory / "archive")
    group.kill()
    for member in set(group.nodes) - {node}:
        (member.data_directory / "archive").rename(member.data_directory / "moved")

    assert "--archive" in get_restore_error(group, repository)
    assert list_restored_events(
        group, repository, "--archive", archive, "--archive", primary.data_directory / "moved") == [0]


def test_damaged_archive_file_is_rewritten_from_the_log_or_reported(start_archiving_group, repository):
    group = start_archiving_group(scrub_interval_seconds=1)
    create_backup(group.nodes[0], repository)
    index = commit_events(group, [0], repository)
    commit_events(group, [1], repository)

    def damage_files():
        for first_index, last_index, path in list_archive_files(repository):
            if first_index <= index <= last_index:
                path.write_bytes(b"damaged")

    damage_files()
    wait_until(lambda: run_maintenance("verify", repository).returncode == 0, "the entries are rewritten")
    purge_log_beyond(group, index)
    damage_files()
    wait_until(lambda: get_gap_entry_count(group.nodes[0]) > 0, "the damage is reported")


def test_verify_and_expire_refuse_a_backup_without_its_file_list(start_group, repository):
    group = start_group(1)
    for _ in range(2):
        create_backup(group.nodes[0], repository)
    max(repository.glob("backups/*/engine/FILES")).unlink()

    assert "FILES" in run_maintenance("verify", repository).stderr
    assert "FILES" in run_maintenance("expire", repository, "--keep", 1).stderr


def test_index_with_leading_zeros_is_decimal(start_archiving_group, repository):
    group = start_archiving_group()
    create_backup(group.nodes[0], repository)
    index = commit_events(group, range(10))
    commit_events(group, [10], repository)

    assert list_restored_events(group, repository, "--to-index", f"{index:014}") == list(range(10))
    for text in ("0x10", "-1"):
        assert "decimal" in run_maintenance("expire", repository, f"--keep={text}").stderr


@pytest.mark.long
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_repository_is_shared_with_an_earlier_release(tmp_path, repository, version):
    old_executable = get_release_executable(version)
    can_return = version >= "0.3.0"
    group = ReplicaGroup(tmp_path / "group", 1, old_executable, log_archive_directory=repository)
    with contextlib.closing(group):
        for number, executable in enumerate([old_executable, TALLYDB_EXECUTABLE] * (2 if can_return else 1)):
            group.executable = executable
            group.start()
            has_old_format = can_return or executable == old_executable
            if has_old_format:
                run_tallydb("backup", "--dir", group.directory, "--repository", repository,
                            executable=old_executable)
            if can_return or executable != old_executable:
                create_backup(group.nodes[0], repository)
            commit_events(group, [number], repository)
            group.stop()
            assert list_restored_events(group, repository, "--archive", repository) == list(range(number + 1))
            if has_old_format:
                run_tallydb("restore", "--repository", repository, "--data-dir", tmp_path / f"old-{number}",
                            executable=old_executable)
    assert run_maintenance("verify", repository).returncode == 0


@pytest.mark.long
@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_archives_continue_through_a_rolling_upgrade(tmp_path, repository, version):
    old_executable = get_release_executable(version)
    group = ReplicaGroup(tmp_path / "group", 3, old_executable, log_archive_directory="archive")
    with contextlib.closing(group):
        group.start()
        run_tallydb("backup", "--dir", group.directory, "--repository", repository, executable=old_executable)
        remote_repository = repository.rename(repository.with_name("remote"))  # No node can write there.
        group.executable = TALLYDB_EXECUTABLE
        for number, node in enumerate(group.nodes):
            node.stop()
            group.start()
            commit_events(group, [number], node.data_directory / "archive")
        wait_until(lambda: run_tallydb("upgrade", "finalize", "--dir", group.directory), "the finalization",
                   ignored_errors=AssertionError)
        index = commit_events(group, [3])
        for node in group.nodes:
            wait_until_archived(node.data_directory / "archive", index)
        if version == "0.3.0":
            assert "does not list all archives" in get_restore_error(group, remote_repository)
        else:
            assert list_restored_events(group, remote_repository) == [0, 1, 2, 3]
        archive = group.nodes[0].data_directory / "archive"
        archive_options = [f"--archive={node.data_directory / 'archive'}" for node in group.nodes]
        assert list_restored_events(group, remote_repository, *archive_options) == [0, 1, 2, 3]
        # Each archive must be continuous by itself. That of another node can be ahead by an entry.
        for option in archive_options:
            assert list_restored_events(group, remote_repository, option,
                                        "--accept-missing-commits") == [0, 1, 2, 3]

        create_backup(group.nodes[0], remote_repository)
        commit_events(group, [4], archive)
        assert list_restored_events(group, remote_repository) == [0, 1, 2, 3, 4]
