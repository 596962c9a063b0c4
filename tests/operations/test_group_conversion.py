"""A group below format version 3 stops every node, and its first primary of this release converts it."""

import contextlib
import json

import psycopg
import pytest

from operations.upgrades import LARGE_INSERT, finalize_upgrade, start_nodes
from support.commands import run_command, run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import ReplicaGroup, query_value
from support.repository import commit_event, list_events, restore_and_connect, wait_until_archived
from support.waiting import wait_until

pytestmark = pytest.mark.long


@pytest.mark.parametrize("releases", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.1.0 0.2.0", "0.1.0 0.3.0",
                                      "0.2.0 0.3.0", "0.1.0 0.4.0", "0.2.0 0.4.0", "0.3.0 0.4.0"])
def test_killed_group_with_different_indexes_opens_whole(releases, repository):
    """The first of `releases` creates the group, and the last one runs it without a finalization."""
    def check_content(connection):
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("SET lock_timeout = 50; INSERT INTO events VALUES (1)")
        for gid in ("small", "large", "ddl", "decided"):
            connection.execute(f"COMMIT PREPARED '{gid}'")
        commit_event(connection, 5)
        assert list_events(connection) == list(range(6))
        assert query_value(connection, "SELECT count(*) FROM documents") == 5000
        for table in ("late_names", "prepared_names"):
            name = query_value(connection, f"INSERT INTO {table} DEFAULT VALUES RETURNING name")
            assert name == ("É" if releases.startswith("0.1.0") else "é")

    settings = {"log_archive_directory": repository}
    with contextlib.closing(ReplicaGroup(repository.with_name("group"), 5, **settings)) as group:
        for release in releases.split():
            group.kill()
            executable = get_release_executable(release)
            start_nodes(group, executable)
        with group.connect() as connection:
            commit_event(connection, 0)
            connection.execute("CREATE TABLE documents (body text)")
            connection.execute("BEGIN; INSERT INTO events VALUES (1); PREPARE TRANSACTION 'small'")
            connection.execute("BEGIN; INSERT INTO events VALUES (2); PREPARE TRANSACTION 'decided'")
            run_command(executable, "backup", "--dir", group.directory, "--repository", repository)
            replicas = group.get_replicas()
            replicas[0].kill()
            connection.execute("COMMIT PREPARED 'decided'")
            connection.execute(f"BEGIN; {LARGE_INSERT}; PREPARE TRANSACTION 'large'")
            commit_event(connection, 3)
            replicas[1].stop()
            connection.execute("CREATE TABLE late_names (name text DEFAULT lower('É'))")
            connection.execute("GRANT ALL ON SCHEMA public TO PUBLIC")  # Rewrites the database's catalog row.
            connection.execute("BEGIN; CREATE TABLE prepared_names (name text DEFAULT lower('É'));"
                               "PREPARE TRANSACTION 'ddl'")
            wait_until_archived(repository, commit_event(connection, 4))
        group.kill()

        with restore_and_connect(group, repository, "--archive", repository) as restored:
            check_content(restored)
        start_nodes(group, TALLYDB_EXECUTABLE)
        expected_format = 4 if releases == "0.4.0" else 3
        assert {report["group_format"] for report in group.get_status()["nodes"]} == {expected_format}
        assert json.loads(finalize_upgrade(group).stdout) == {"group_format": 5}
        group.promote_node(replicas[0])
        with group.connect() as connection:
            check_content(connection)
        run_tallydb("compare", "--dir", group.directory)
        group.stop()
        for node in group.nodes:
            node.verify()


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_node_refuses_peers_before_release_3(release, tmp_path):
    old_executable = get_release_executable(release)
    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, old_executable)
        node = group.get_replicas()[0]
        node.stop()
        log_path = tmp_path / "upgraded.log"
        with log_path.open("w") as log_file, node.run_alone(stdout=log_file, stderr=log_file):
            with group.connect() as connection:
                index = commit_event(connection, 0)
            wait_until(lambda: "runs a release before 0.3.0" in log_path.read_text(), "a peer is refused")
            wait_until(lambda: " started: " in log_path.read_text(), "the node listens")
            with pytest.raises(psycopg.OperationalError, match="FATAL"):
                node.connect()
            assert group.get_node_status(node)["last_log_index"] < index

        start_nodes(group, old_executable)
        with node.connect() as connection:
            assert list_events(connection) == [0]


@pytest.mark.parametrize("decision", ["COMMIT", "ROLLBACK"])
def test_prepared_change_of_the_database_delays_only_writes(decision, tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path / "group", 1)) as group:
        start_nodes(group, get_release_executable("0.1.0"))
        with group.connect() as connection:
            commit_event(connection, 0)
            connection.execute("CREATE ROLE clerk")
            connection.execute("BEGIN; GRANT ALL ON SCHEMA public TO clerk; PREPARE TRANSACTION 'grant'")
        group.kill()
        start_nodes(group, TALLYDB_EXECUTABLE)

        assert "pg_prepared_xacts" in finalize_upgrade(group, check=False).stderr
        with group.connect() as connection:
            assert list_events(connection) == [0]
            for statement in ("INSERT INTO events VALUES (1)", "CREATE SCHEMA s",
                              "BEGIN; PREPARE TRANSACTION 'empty'"):
                with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="pg_prepared_xacts"):
                    connection.execute(statement)
            connection.execute(f"{decision} PREPARED 'grant'")
            wait_until(lambda: commit_event(connection, 1), "the group is converted",
                       ignored_errors=psycopg.errors.ObjectNotInPrerequisiteState)
        finalize_upgrade(group)
        with group.connect() as connection:
            row = connection.execute("SELECT lower('É'), has_schema_privilege('clerk', 'public', 'CREATE')")
            assert row.fetchone() == ("É", decision == "COMMIT")
