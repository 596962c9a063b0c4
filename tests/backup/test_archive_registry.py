"""A restore without options fails unless it has read every archive that can have later commits."""

import contextlib
import shutil
import signal
import subprocess
import tempfile

import pytest

from backup.test_archive_identity import list_restored_events, start_with_archive
from operations.test_fleet_restore import Fleet
from support.commands import LOCAL_STORAGE_VARIABLES, run_tallydb
from support.http_endpoints import fetch_metrics
from support.paths import TALLYDB_EXECUTABLE
from support.replica_group import HOST, Node
from support.repository import (commit_events, create_backup, get_restore_error, list_archive_files,
                                wait_until_archived)
from support.waiting import wait_until


def set_archive(node, archive):
    with (node.data_directory / "tallydb.toml").open("a") as config_file:
        config_file.write(f'log_archive_directory = "{archive}"\n')


def restart_with_archive(node, archive):
    run_tallydb("repository", "create", "--data-dir", node.data_directory, "--repository", archive)
    node.stop()
    set_archive(node, archive)
    node.group.start()


def add_member(node, *arguments):
    run_tallydb("member", "add", "--dir", node.group.directory, "--node", node.index, *arguments)


def add_voter(group):
    group.nodes.append(Node(group, len(group.nodes)))
    group.start()
    return group.nodes[-1]


@contextlib.contextmanager
def start_backup(node, repository, *arguments):
    command = [TALLYDB_EXECUTABLE, "backup", "--data-dir", node.data_directory, "--repository", repository]
    with subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    yield
    process.send_signal(signal.SIGCONT)


def replace_with_copy(archive):
    """Returns the new path of the original."""
    original = archive.rename(archive.with_name("original"))
    shutil.copytree(original, archive.with_name("copy")).rename(archive)
    return original


def test_restore_needs_the_archive_of_a_voter_whose_join_only_it_holds(start_group, repository):
    group, archive = start_group(3, log_archive_interval_ms=20), repository.with_name("archive")
    create_backup(group.nodes[0], repository)
    restart_with_archive(add_voter(group), archive)
    commit_events(group, [0], archive)
    group.kill()

    assert list_restored_events(group, repository) == [0]
    shutil.rmtree(archive)
    assert str(archive) in get_restore_error(group, repository)


def test_restore_needs_the_archive_of_a_non_voter_if_no_voter_has_one(start_group, repository):
    group, archive = start_group(4, log_archive_interval_ms=20), repository.with_name("archive")
    node = group.get_replicas()[0]
    restart_with_archive(node, archive)
    add_member(node, "--non-voter")
    create_backup(group.wait_for_primary(), repository)
    add_member(node)
    commit_events(group, [0], archive)
    group.kill()

    assert list_restored_events(group, repository) == [0]
    shutil.rmtree(archive)
    assert str(archive) in get_restore_error(group, repository)


def test_restore_needs_the_archive_that_a_voter_shares_with_a_non_voter(start_group, repository):
    group, archive = start_group(5, log_archive_interval_ms=20), repository.with_name("archive")
    source, voter, non_voter = group.get_replicas()[:3]
    restart_with_archive(source, repository)
    restart_with_archive(non_voter, archive)
    add_member(non_voter, "--non-voter")
    group.wait_for_replicas()
    create_backup(source, repository)
    voter.stop()
    set_archive(voter, archive)
    with voter.run_alone():
        wait_until(lambda: len(list(archive.glob("archive/*.progress"))) == 2, "the voter archives")
        source.stop()
        non_voter.stop()
        commit_events(group, [0], archive)
    group.kill()

    assert list_restored_events(group, repository) == [0]
    shutil.rmtree(archive)
    assert str(archive) in get_restore_error(group, repository)


def test_restore_finds_the_archive_of_a_removed_member_that_returns(start_group, repository):
    group, archive = start_group(4, log_archive_interval_ms=20), repository.with_name("archive")
    node = group.get_replicas()[0]
    restart_with_archive(node, archive)
    commit_events(group, [0], archive)
    group.remove_node(node)
    create_backup(group.wait_for_primary([node]), repository)
    add_member(node)
    commit_events(group, [1], archive)
    group.kill()

    assert list_restored_events(group, repository) == [0, 1]


@pytest.mark.long
def test_backup_lists_a_member_that_is_removed_after_its_registration(start_group, repository):
    group, archive = start_group(5, log_archive_interval_ms=20), repository.with_name("archive")
    primary, (node, other_node, *_) = group.wait_for_primary(), group.get_replicas()
    other_archive = repository.with_name("other-archive")
    for member, member_archive in (node, archive), (other_node, other_archive):
        restart_with_archive(member, member_archive)
    wait_until_archived(other_archive, commit_events(group, [0], archive))
    with group.connect() as connection:
        connection.execute("CREATE TABLE filler (id uuid PRIMARY KEY)")
        connection.execute("INSERT INTO filler SELECT gen_random_uuid() FROM generate_series(1, 100000)")
    node.stop()

    def get_commit_index():
        return fetch_metrics(primary)['tallydb_log_index{position="committed"}']

    with start_backup(primary, repository, "--rate-mb-per-second", "1") as backup:
        wait_until(lambda: list(repository.glob("backups/*/engine")), "the copy starts")
        with pause_process(backup):  # The outdated report of other_node makes the backup poll for 3 s.
            other_node.stop()
            new_archive = repository.with_name("new-archive")
            run_tallydb("repository", "create", "--dir", group.directory, "--repository", new_archive)
            config_path = other_node.data_directory / "tallydb.toml"
            config_path.write_text(config_path.read_text().replace(str(other_archive), str(new_archive)))
            group.start()
            node.stop()
            index = commit_events(group, [1], new_archive)
        wait_until(lambda: get_commit_index() >= index + 2, "both rows of the backup are committed")
        with pause_process(backup):
            group.remove_node(node)
        assert backup.wait() == 0, backup.stderr.read()
    group.start()
    add_member(node)
    other_node.stop()
    commit_events(group, [2], archive)
    group.kill()

    assert list_restored_events(group, repository) == [0, 1, 2]


@pytest.mark.parametrize("is_running", [False, True])
def test_backup_in_the_original_finds_the_copy_that_has_its_path(start_group, repository, is_running):
    group = start_group(3, log_archive_interval_ms=20)
    node = group.get_replicas()[0]
    restart_with_archive(node, repository)
    commit_events(group, [0], repository)
    if not is_running:
        node.stop()
    original = replace_with_copy(repository)
    create_backup(group.wait_for_primary(), original)
    group.start()
    commit_events(group, [1], repository)
    group.kill()

    assert list_restored_events(group, original) == [0, 1]


def test_archive_continues_in_a_copy_of_the_repository_at_its_path(start_archiving_group, repository):
    group = start_archiving_group()
    create_backup(group.nodes[0], repository)
    commit_events(group, [0], repository)
    replace_with_copy(repository)
    commit_events(group, [1], repository)
    group.stop()

    assert list_restored_events(group, repository) == [0, 1]
    assert list_restored_events(group, repository.rename(repository.with_name("moved"))) == [0, 1]


def test_backup_fails_if_the_primary_stops_while_an_archive_waits(start_archiving_group, repository):
    group, archive = start_archiving_group(), repository.with_name("new-archive")
    create_backup(group.nodes[0], repository)
    group.stop()
    repository.rename(repository.with_name("unmounted"))
    start_with_archive(group, archive)
    with start_backup(group.nodes[0], archive) as backup:
        assert "Created and verified" in backup.stdout.readline()
        group.kill()
        assert backup.wait() == 1
    assert not list_archive_files(archive)


def test_backup_follows_the_primary_while_an_archive_waits(start_archiving_group, repository):
    group, archive = start_archiving_group(3), repository.with_name("new-archive")
    create_backup(group.nodes[0], repository)
    group.stop()
    repository.rename(repository.with_name("unmounted"))
    start_with_archive(group, archive)
    replica = group.get_replicas()[0]
    with start_backup(replica, archive) as backup:
        assert "Created and verified" in backup.stdout.readline()
        with pause_process(backup):
            group.promote_node(replica)
        assert backup.wait() == 1
        assert "--abandon-other-repositories" in backup.stderr.read()


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_unavailable_repository_is_abandoned_only_by_an_option(
        start_archiving_group, repository, is_abandoned):
    group, archive = start_archiving_group(), repository.with_name("new-archive")
    create_backup(group.nodes[0], repository)
    group.stop()
    unmounted_path = repository.rename(repository.with_name("unmounted"))
    start_with_archive(group, archive)
    result = run_tallydb("backup", "--dir", group.directory, "--repository", archive, check=False)
    index = commit_events(group, [0])
    group.stop()  # The archiver runs a last round.
    assert not list_archive_files(archive), "a restore of the former repository would omit these entries"
    assert result.returncode == 1
    assert "--abandon-other-repositories" in result.stderr

    group.start()
    credentials = repository.with_name("reader.pem")
    run_tallydb("credentials", "issue-reader", "--data-dir", group.nodes[0].data_directory,
                "--name", "backup", "--output", credentials)
    result = run_tallydb("backup", "--peer", f"{HOST}:{group.base_port + 10}", "--credentials", credentials,
                         "--repository", archive, "--abandon-other-repositories", check=False)
    assert result.returncode == 1 and "do not permit register_archive" in result.stderr
    if is_abandoned:
        create_backup(group.nodes[0], archive, "--abandon-other-repositories")
    else:
        unmounted_path.rename(repository)
    wait_until_archived(archive, index)
    commit_events(group, [1], archive)
    group.kill()
    assert list_restored_events(group, archive if is_abandoned else repository) == [0, 1]


@pytest.mark.parametrize("is_local", [False, True])
def test_only_a_fleet_with_local_archives_needs_options(tmp_path, monkeypatch, is_local):
    for name in LOCAL_STORAGE_VARIABLES:
        monkeypatch.delenv(name)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as volume, Fleet(tmp_path / "live", ["a"]) as fleet:
        if is_local:
            fleet.run("init")
            result = fleet.run("start", "--machine", "a", "--create", check=False)
            assert result.returncode == 1 and "--allow-unarchived-group" in result.stderr
            fleet.start("a", "--create", "--allow-unarchived-group", "--allow-local-repository")
            fleet.execute("wallets", "SELECT 1")  # Waits for the primary.
        else:
            fleet.repositories.rmdir()
            fleet.repositories.symlink_to(volume)
            (fleet.repositories / "lost+found").mkdir()  # An empty directory can be a mount point.
            fleet.create()
        assert (fleet.repositories / "wallets" / "group").exists()
        run_tallydb("backup", "--data-dir", fleet.directory / "data" / "wallets@a",
                    "--repository", fleet.repositories / "wallets")
