"""A step of the wall clock expires nothing, and makes no restore wrong."""

import contextlib
import datetime
import time

import psycopg
import pytest

from support.clock_offsets import ClockOffsets
from support.replica_group import query_value
from support.repository import (commit_event, create_backup, get_restore_error, list_events,
                                restore_and_connect, wait_until_archived, write_log_segments)
from support.waiting import wait_until

COUNT_OUTCOMES = "SELECT count(*) FROM tallydb_gid_outcomes"
YEAR_SECONDS = 365 * 86400


def restart_with_adjustable_clock(group, node_index=0):
    """Returns a context manager that offsets the wall clock of one node by its argument, in seconds."""
    offsets = ClockOffsets(group.directory)
    group.nodes[node_index].stop()
    group.start(env=offsets.environment)

    @contextlib.contextmanager
    def offset_clock(offset_seconds):
        offsets.set_offsets([offset_seconds])
        yield
        offsets.set_offsets([0])

    return offset_clock


def get_current_time():
    return datetime.datetime.now(datetime.timezone.utc)


def commit_gid(connection):
    connection.execute("BEGIN; CREATE TABLE payments (id int); PREPARE TRANSACTION 'decided'")
    connection.execute("COMMIT PREPARED 'decided'")


def test_outcomes_and_log_age_by_elapsed_time(start_group):
    retention_seconds = 4
    group = start_group(1, outcome_retention_seconds=retention_seconds, log_segment_size_mb=1)
    offset_clock = restart_with_adjustable_clock(group)
    with group.connect() as connection:
        write_log_segments(connection)
        start_time = time.monotonic()
        commit_gid(connection)
        with offset_clock(YEAR_SECONDS):
            assert (query_value(connection, "SELECT now()") - get_current_time()).days > 300
            wait_until(lambda: query_value(connection, COUNT_OUTCOMES) == 0, "the outcome expires")
        assert time.monotonic() - start_time >= retention_seconds
        assert group.get_node_status(group.nodes[0])["first_log_index"] == 1

        connection.execute("BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'open'")
        with offset_clock(-YEAR_SECONDS):
            assert group.get_node_status(group.nodes[0])["oldest_prepare_age_seconds"] >= 0


def test_outcomes_do_not_age_in_a_backup(start_group, repository):
    group = start_group(1)
    offset_clock = restart_with_adjustable_clock(group)
    with offset_clock(-YEAR_SECONDS), group.connect() as connection:
        commit_gid(connection)
        create_backup(group.nodes[0], repository)

    start_time = time.monotonic()
    with restore_and_connect(group, repository, "--set=outcome_retention_seconds=8") as restored:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            restored.execute("ROLLBACK PREPARED 'decided'")
        wait_until(lambda: query_value(restored, COUNT_OUTCOMES) == 0, "the outcome expires")
        assert time.monotonic() - start_time >= 8


@pytest.mark.parametrize("offset_seconds", [3600, -3600])
def test_restore_refuses_only_the_times_that_a_step_makes_ambiguous(
        start_archiving_group, repository, offset_seconds):
    group = start_archiving_group()
    offset_clock = restart_with_adjustable_clock(group)
    create_backup(group.nodes[0], repository)
    with group.connect() as connection:
        commit_event(connection, 0)
        time_before_step = get_current_time().isoformat()
        commit_event(connection, 1)
        with offset_clock(offset_seconds):
            commit_event(connection, 2)
        commit_event(connection, 3)
        time_after_step = get_current_time().isoformat()
        commit_event(connection, 4)
    group.stop()

    right_time, expected_events, ambiguous_time = (
        (time_before_step, [0], time_after_step) if offset_seconds > 0
        else (time_after_step, [0, 1, 2, 3], time_before_step))
    assert "ambiguous" in get_restore_error(group, repository, "--to-time", ambiguous_time)
    with restore_and_connect(group, repository, "--to-time", right_time) as restored:
        assert list_events(restored) == expected_events


def test_restore_refuses_a_time_that_only_the_backup_shows_to_be_ambiguous(start_archiving_group, repository):
    group = start_archiving_group()
    offset_clock = restart_with_adjustable_clock(group)
    with group.connect() as connection:
        target_time = get_current_time().isoformat()
        wait_until_archived(repository, commit_event(connection, 0))
        obsolete_paths = list(repository.glob("archive/*/*.entries"))
        with offset_clock(-3600):
            create_backup(group.nodes[0], repository)
            commit_event(connection, 1)
        commit_event(connection, 2)
    group.stop()
    for path in obsolete_paths:
        path.unlink()

    assert "ambiguous" in get_restore_error(group, repository, "--to-time", target_time)


@pytest.mark.parametrize("is_primary", [False, True])
def test_clock_of_a_replica_or_former_primary_does_not_extend_the_archive(
        start_archiving_group, repository, is_primary):
    group = start_archiving_group(3)
    offset_clock = restart_with_adjustable_clock(group)
    group.wait_for_replicas()
    group.promote_node(group.nodes[0 if is_primary else 1])
    create_backup(group.nodes[1], repository)
    progress_path = repository / f"archive/node-{group.get_node_status(group.nodes[0])['node_id']}.progress"
    with offset_clock(3600):
        earliest_write_time = time.time() + 1.5
        wait_until(lambda: progress_path.stat().st_mtime > earliest_write_time, "the progress is stored",
                   ignored_errors=FileNotFoundError)
        group.nodes[0].kill()
    if is_primary:
        group.wait_for_primary()
        with group.connect() as connection:
            wait_until_archived(repository, commit_event(connection, 0))
    group.kill()

    target_time = get_current_time().isoformat()
    assert "ends before the target" in get_restore_error(group, repository, "--to-time", target_time)
