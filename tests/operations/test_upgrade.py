"""The rolling upgrade from 0.3.0 and 0.4.0, and the definitions and locks of earlier releases."""

import contextlib
import json

import psycopg
import pytest

from operations.upgrades import LARGE_INSERT, finalize_upgrade, restart_nodes, start_nodes
from support.benchmark_process import BenchmarkProcess
from support.commands import run_command, run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import ReplicaGroup, query_value
from support.repository import (commit_event, create_backup, get_restore_error, list_events, purge_log_beyond,
                                restore_and_connect)
from support.waiting import wait_until

pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def old_executable():
    return get_release_executable("0.1.0")


@pytest.fixture(scope="module")
def previous_executable():
    return get_release_executable("0.3.0")


@pytest.fixture(scope="module", params=["0.3.0", "0.4.0"])
def peer_executable(request):
    """Each release whose nodes can share a group with those of this build."""
    return get_release_executable(request.param)


def finalize_with_release_2(group):
    """Requires that the group is stopped, and leaves it so."""
    executable = get_release_executable("0.2.0")
    start_nodes(group, executable)
    run_command(executable, "upgrade", "finalize", "--dir", group.directory)
    group.wait_for_replicas()
    group.stop()


def check_prepared_row_is_locked(group):
    with group.connect() as connection, pytest.raises(psycopg.errors.LockNotAvailable):
        connection.execute("SET lock_timeout = 50; INSERT INTO events VALUES (1)")


def test_rolling_upgrade_downgrade_and_finalization_lose_nothing(peer_executable, repository):
    group = ReplicaGroup(repository.with_name("group"), log_archive_directory=repository)
    try:
        start_nodes(group, peer_executable)
        with group.connect() as connection:
            commit_event(connection, 0)
            connection.execute("CREATE TABLE documents (body text)")
            connection.execute("BEGIN; INSERT INTO events VALUES (1); PREPARE TRANSACTION 'small'")
            connection.execute(f"BEGIN; {LARGE_INSERT}; PREPARE TRANSACTION 'large'")
        run_command(peer_executable, "backup", "--dir", group.directory, "--repository", repository)
        group.kill()
        with restore_and_connect(group, repository, "--archive", repository) as restored:
            restored.execute("COMMIT PREPARED 'small'")
            assert list_events(restored) == [0, 1]
        start_nodes(group, peer_executable)

        with BenchmarkProcess(group, workload="mix", accounts=2000, connections=8, rate=300) as benchmark:
            benchmark.wait_for_commits()
            restart_nodes(group, group.nodes[:3], TALLYDB_EXECUTABLE)
            group.promote_node(group.nodes[0])
            assert "older release" in finalize_upgrade(group, check=False).stderr
            with group.connect() as connection:
                connection.execute("ALTER TABLE accounts SET (row_locking = 'escrow')")
                connection.execute(f"BEGIN; CREATE TABLE t (id int); {LARGE_INSERT}; PREPARE TRANSACTION 'n'")
            benchmark.wait_for_commits()

            # A primary of each release is killed while the group has both.
            for node, executable in [(group.nodes[0], TALLYDB_EXECUTABLE),
                                     (group.nodes[3], peer_executable)]:
                group.promote_node(node)
                check_prepared_row_is_locked(group)
                benchmark.wait_for_commits()
                node.kill()
                benchmark.wait_for_commits()
                start_nodes(group, executable)

            restart_nodes(group, group.nodes[:3], peer_executable)
            benchmark.wait_for_commits()
            restart_nodes(group, group.nodes, TALLYDB_EXECUTABLE)
            assert json.loads(finalize_upgrade(group).stdout) == {"group_format": 5}
            check_prepared_row_is_locked(group)
            benchmark.wait_for_commits()
            benchmark.finish()

        group.wait_for_replicas()
        run_tallydb("compare", "--dir", group.directory)
        group.stop()
        for arguments in (["server", "--data-dir", group.nodes[1].data_directory],
                          ["restore", "--repository", repository, "--data-dir", group.directory / "old"]):
            result = run_command(peer_executable, *arguments, check=False, timeout_seconds=60)
            assert (result.returncode, "format version 5" in result.stderr) == (1, True)
        group.start()
        with (group.connect() as upgraded,
              restore_and_connect(group, repository, "--archive", repository) as restored):
            for connection in (upgraded, restored):
                for gid in ("small", "large", "n"):
                    connection.execute(f"COMMIT PREPARED '{gid}'")
                assert list_events(connection) == [0, 1]
                assert query_value(connection, "SELECT count(*) FROM documents") == 10000
            summary = "SELECT count(*), sum(amount) FROM transfers"
            assert upgraded.execute(summary).fetchone() == restored.execute(summary).fetchone()
    finally:
        group.close()


def test_catalog_migration_resumes_after_a_lock_conflict_and_a_failover(previous_executable, tmp_path):
    def get_formats():
        report = group.get_node_status(group.wait_for_primary())
        return report["group_format"], report["catalog_format"]

    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, previous_executable)
        with group.connect() as connection:
            commit_event(connection, 0)
            connection.execute("""
                CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN -$1; END';
                CREATE UNIQUE INDEX ON events (negate(number));
                ALTER TABLE events ADD CHECK (number >= 0);
                CREATE VIEW all_events AS SELECT * FROM events""")
            connection.execute("BEGIN; INSERT INTO events VALUES (1); PREPARE TRANSACTION 'payment'")
            connection.execute("BEGIN; COMMENT ON SCHEMA public IS 'books'; PREPARE TRANSACTION 'ddl'")
        restart_nodes(group, group.nodes, TALLYDB_EXECUTABLE)

        result = finalize_upgrade(group, "--timeout", 3, check=False)
        assert (result.returncode, "catalog is incomplete" in result.stderr) == (1, True)
        group.wait_for_primary().kill()
        assert get_formats() == (5, 3)
        with group.connect() as connection:
            commit_event(connection, 2)
            connection.execute("COMMIT PREPARED 'ddl'")
            wait_until(lambda: get_formats() == (5, 5), "the migration ends beside the prepared payment")
            check_prepared_row_is_locked(group)
            connection.execute("COMMIT PREPARED 'payment'")
            assert query_value(connection, "SELECT count(*) FROM all_events WHERE negate(number) = -1") == 1
            assert query_value(connection, "SELECT obj_description(2200, 'pg_namespace')") == "books"
            commit_event(connection, 3)
            assert list_events(connection) == [0, 1, 2, 3]
        finalize_upgrade(group)


def test_backup_before_the_finalization_records_a_separate_archive(
        old_executable, previous_executable, repository):
    settings = {"log_archive_directory": repository.with_name("archive")}
    with contextlib.closing(ReplicaGroup(repository.with_name("group"), **settings)) as group:
        start_nodes(group, old_executable)
        restart_nodes(group, group.nodes[:1], previous_executable)
        run_command(previous_executable, "backup", "--data-dir", group.nodes[0].data_directory,
                    "--repository", repository)
        with group.connect() as connection:
            commit_event(connection, 0)
        group.stop()

        # Voters of release 0.1.0 do not report their archives. The target is after the backup, so
        # the restore needs the recorded archive.
        error = get_restore_error(group, repository)
        assert "does not list all archives" in error and str(settings["log_archive_directory"]) in error
        end_index = error.rpartition("--to-index ")[2].strip(".\n")
        with restore_and_connect(group, repository, "--to-index", end_index) as restored:
            assert list_events(restored) == [0]


def test_abandoned_upgrade_leaves_the_rules_of_release_2(old_executable, previous_executable, repository):
    def check_rules(connection):
        assert query_value(connection, "UPDATE names SET name = name RETURNING lower(name)") == "éva"

    with contextlib.closing(ReplicaGroup(repository.with_name("group"))) as group:
        for executable, statement in [
                (old_executable, "CREATE TABLE names (name text, hash int CHECK (hash = hashtext(name)))"),
                (previous_executable, "GRANT ALL ON SCHEMA public TO PUBLIC; GRANT ALL ON names TO PUBLIC")]:
            start_nodes(group, executable)
            with group.connect() as connection:
                connection.execute(statement)
            group.stop()
        finalize_with_release_2(group)
        start_nodes(group, TALLYDB_EXECUTABLE)
        with group.connect() as connection:
            connection.execute("INSERT INTO names VALUES ('Éva', hashtext('Éva'))")
            group.wait_for_replicas()
            create_backup(group.nodes[0], repository)
            with restore_and_connect(group, repository, "--archive", repository) as restored:
                check_rules(restored)
            finalize_upgrade(group)
            check_rules(connection)


def test_voters_of_the_old_release_repair_a_corrupted_log(peer_executable, tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, peer_executable)
        with group.connect() as connection:
            commit_event(connection, 0)
        node = group.nodes[0]
        node.kill()
        (node.data_directory / "log/manifest").write_text("corrupted")

        start_nodes(group, TALLYDB_EXECUTABLE)

        with node.connect() as connection:
            assert list_events(connection) == [0]


def test_each_release_seeds_the_other(peer_executable, tmp_path):
    settings = {"log_segment_size_mb": 1, "log_retention_seconds": 0}
    with contextlib.closing(ReplicaGroup(tmp_path / "group", **settings)) as group:
        start_nodes(group, peer_executable)
        with group.connect() as connection:
            connection.execute("CREATE TABLE documents (body text)")
        receiver, *donors = group.nodes
        for number, executable in enumerate([TALLYDB_EXECUTABLE, peer_executable]):
            receiver.stop()
            group.wait_for_primary()
            with group.connect() as connection:
                connection.execute(f"BEGIN; {LARGE_INSERT}; PREPARE TRANSACTION '{number}'")
                purge_log_beyond(group, commit_event(connection, number))
            start_nodes(group, executable)
            assert (group.directory / "node0.log").read_text().count("installed a seed") == number + 1
            with group.connect() as connection:
                connection.execute(f"COMMIT PREPARED '{number}'")
            run_tallydb("compare", "--dir", group.directory)
            restart_nodes(group, donors, TALLYDB_EXECUTABLE)


@pytest.mark.parametrize("is_downgraded", [False, True])
def test_prepare_before_the_finalization_keeps_each_kind_of_write(
        peer_executable, tmp_path, is_downgraded):
    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, peer_executable)
        group.stop()
        start_nodes(group, TALLYDB_EXECUTABLE)
        with group.connect() as connection:
            connection.execute("""
                CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (row_locking = 'escrow');
                INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 5) id""")
            connection.execute("""
                BEGIN;
                UPDATE accounts SET balance = balance - 30 WHERE id = 1;
                INSERT INTO accounts VALUES (2, 0)
                    ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 30;
                UPDATE accounts SET balance = 0 WHERE id = 3;
                UPDATE accounts SET id = 6 WHERE id = 4;
                DELETE FROM accounts WHERE id = 5;
                PREPARE TRANSACTION 'transfer'""")
        group.stop()
        start_nodes(group, peer_executable if is_downgraded else TALLYDB_EXECUTABLE)

        with group.connect() as connection:
            connection.execute("COMMIT PREPARED 'transfer'")
            balances = dict(connection.execute("SELECT id, balance FROM accounts").fetchall())
        assert balances == {1: 70, 2: 130, 3: 0, 6: 100}


@pytest.mark.parametrize("next_release", ["0.2.0", "0.3.0", None])
def test_partial_indexes_of_the_old_release_give_no_wrong_rows(old_executable, tmp_path, next_release):
    is_direct = next_release != "0.2.0"
    predicates = {"lowered": "lower(name) = 'é'", "matched": "name ILIKE 'é'",
                  "hashed": "hashtext(id::text) > 0", "unchanged": "name = 'É'"}
    outdated_query = ("SELECT array_agg(indexrelid::regclass::text ORDER BY indexrelid) FROM pg_index "
                      "WHERE indcheckxmin")

    def list_used_indexes(connection):
        used_names = []
        for name, predicate in predicates.items():
            query = f"SELECT count(*) FROM t WHERE code = 1 AND {predicate}"
            expected_count = query_value(connection, f"SELECT count(*) FILTER (WHERE {predicate}) FROM t")
            assert query_value(connection, query) == expected_count
            if name in str(connection.execute(f"EXPLAIN {query}").fetchall()):
                used_names.append(name)
        return used_names

    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, old_executable)
        with group.connect() as connection:
            connection.execute("""
                CREATE TABLE t (id int PRIMARY KEY, code int, name text);
                INSERT INTO t SELECT id, 1, 'É' FROM generate_series(1, 50) id;
                CREATE TABLE names (name text CONSTRAINT is_lowercase CHECK (name = lower(name)),
                                    note text DEFAULT ''::public.text);
                CREATE UNIQUE INDEX distinct_names ON names (name) WHERE lower(name) <> 'e';
                INSERT INTO names VALUES ('É')""")
            for name, predicate in predicates.items():
                connection.execute(f"CREATE INDEX {name} ON t (code) WHERE {predicate}")
        group.stop()
        executable = get_release_executable(next_release) if next_release else TALLYDB_EXECUTABLE
        start_nodes(group, executable)
        with group.connect() as connection:
            if next_release:  # The group has format version 1, so the index stays outdated.
                connection.execute("REINDEX INDEX lowered")
            assert list_used_indexes(connection) == ["unchanged"]
        run_command(executable, "upgrade", "finalize", "--dir", group.directory)
        group.wait_for_replicas()
        group.stop()
        verify_arguments = ("verify", "--data-dir", group.nodes[0].data_directory, "--json")
        verification = run_tallydb(*verify_arguments, check=is_direct)
        assert is_direct or (
            'match constraint "is_lowercase" of table public.names, index "hashed" of table public.t'
            in verification.stderr)

        group.start()
        with group.connect() as connection:
            assert query_value(connection, outdated_query) == [
                "distinct_names", "lowered", "matched", "hashed"]
            assert list_used_indexes(connection) == ["unchanged"]
            connection.execute("ALTER TABLE names DROP CONSTRAINT is_lowercase")
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute("INSERT INTO names VALUES ('É')")
            connection.execute("DELETE FROM names")
            connection.execute("REINDEX TABLE CONCURRENTLY t")
            if is_direct:  # The index keeps the hashtext of its release.
                assert list_used_indexes(connection) == ["lowered", "matched", "unchanged"]
                connection.execute("DROP INDEX hashed;"
                                   f"CREATE INDEX hashed ON t (code) WHERE {predicates['hashed']}")
            assert query_value(connection, outdated_query) == ["distinct_names"]
            assert list_used_indexes(connection) == list(predicates)
        group.wait_for_replicas()
        group.stop()
        assert json.loads(run_tallydb(*verify_arguments).stdout)["are_tables_verified"]


@pytest.mark.parametrize("is_prepared", [False, True])
def test_outdated_unique_index_admits_no_duplicate(old_executable, tmp_path, is_prepared):
    predicates = {"lowered": "lower(name) = 'é'", "matched": "name ~ '^\\w$'",
                  "hashed": "hashtext(code::text) > 0"}
    rows = "SELECT * FROM (SELECT code, 'É'::text AS name FROM generate_series(1, 50) code) source"
    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, old_executable)
        with group.connect() as connection:
            for table, predicate in predicates.items():
                connection.execute(f"CREATE TABLE {table} (code int, name text);"
                                   f"CREATE UNIQUE INDEX ON {table} (code) WHERE {predicate}")
                ending = f"PREPARE TRANSACTION '{table}'" if is_prepared else "COMMIT"
                connection.execute(f"BEGIN; INSERT INTO {table} {rows}; {ending}")
        group.stop()
        finalize_with_release_2(group)
        start_nodes(group, TALLYDB_EXECUTABLE)

        with group.connect() as connection:
            for table, predicate in predicates.items():
                insertion = f"INSERT INTO {table} {rows} WHERE {predicate}"
                for statement in (insertion, f"{insertion} ON CONFLICT DO NOTHING"):
                    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="must be rebuilt"):
                        connection.execute(statement)
                if is_prepared:
                    connection.execute(f"COMMIT PREPARED '{table}'")
                connection.execute(f"REINDEX TABLE CONCURRENTLY {table}")
                with pytest.raises(psycopg.errors.UniqueViolation):
                    connection.execute(insertion)


@pytest.mark.parametrize("prepared_statement, statement", [
    ("CREATE ROLE merchant", "CREATE ROLE merchant"), ("ALTER ROLE clerk LOGIN", "ALTER ROLE clerk NOLOGIN"),
    ("DROP ROLE clerk", "GRANT SELECT ON t TO clerk"), ("ALTER TABLE t OWNER TO clerk", "DROP ROLE clerk")])
def test_prepared_role_lock_of_the_old_release_is_kept(old_executable, tmp_path, prepared_statement,
                                                       statement):
    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, old_executable)
        with group.connect() as connection:
            connection.execute("CREATE ROLE clerk; CREATE TABLE t (id int)")
            connection.execute(f"BEGIN; {prepared_statement}; PREPARE TRANSACTION 'role'")
        group.stop()
        start_nodes(group, TALLYDB_EXECUTABLE)

        with group.connect() as connection, pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute(f"SET lock_timeout = 50; {statement}")


def test_converted_table_keeps_its_meaning_after_a_return(old_executable, previous_executable, tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, old_executable)
        with group.connect() as connection:
            connection.execute(r"""
                CREATE SEQUENCE numbers;
                CREATE TABLE t (id int DEFAULT nextval('numbers'::text),
                                c0 text DEFAULT substring('1É' FROM '\pL') CHECK (lower(c0) ~ '\p{Lu}'))""")
        for index, executable in enumerate([previous_executable, old_executable, TALLYDB_EXECUTABLE]):
            group.stop()
            start_nodes(group, executable)
            with group.connect() as connection:
                connection.execute(f"ALTER TABLE t RENAME c{index} TO c{index + 1}")
                row = connection.execute("INSERT INTO t DEFAULT VALUES RETURNING *").fetchone()
                assert row[1] == "É"
        finalize_upgrade(group)
        group.wait_for_replicas()
        for node in group.nodes:
            with node.connect() as connection:
                assert query_value(connection, "SELECT string_agg(lower(c3), '') FROM t") == "ÉÉÉ"


def test_stored_expressions_that_are_now_rejected_keep_working(old_executable, tmp_path):
    expressions = ["to_json('a')", "to_jsonb('a')", "to_json(NULL)", """quote_literal('a'::"char")""",
                   """quote_nullable('a'::"char")""", "'1 2'::int2vector || 3::int2",
                   "array_append('1 2'::int2vector, 3)", "'1 2'::oidvector::oid[]", "isfinite('infinity')",
                   "substring('abc', '2', '1')", "SUBSTRING('abc' FROM '2' FOR '1')",
                   "pg_get_viewdef('0', 'f')",
                   """lower('A' COLLATE "POSIX")""", """lower('A' COLLATE "ucs_basic")"""]
    insertion = "INSERT INTO t DEFAULT VALUES RETURNING *"
    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, old_executable)
        with group.connect() as connection:
            connection.execute('CREATE TABLE t (id int, name text COLLATE "POSIX")')
            for index, expression in enumerate(expressions):
                connection.execute(f"ALTER TABLE t ADD c{index} text DEFAULT ({expression})::text "
                                   f"CHECK (c{index} = ({expression})::text)")
            expected_row = connection.execute(insertion).fetchone()
        group.stop()
        start_nodes(group, TALLYDB_EXECUTABLE)

        with group.connect() as connection:
            assert connection.execute(insertion).fetchone() == expected_row
            finalize_upgrade(group)
            connection.execute("ALTER TABLE t ALTER id TYPE bigint")
            assert connection.execute(insertion).fetchone() == expected_row
            defaults = query_value(connection, "SELECT string_agg(pg_get_expr(adbin, adrelid), ', ' "
                                               "ORDER BY adnum) FROM pg_attrdef WHERE adnum <= 5")
            assert connection.execute(f"SELECT {defaults}").fetchone() == expected_row[2:5]
            connection.execute("""ALTER TABLE t ADD new text DEFAULT SUBSTRING('abc' FROM 'a#"b#"c' FOR '#'),
                ADD other text DEFAULT SUBSTRING('abc' SIMILAR 'a#"b#"c' ESCAPE '#'),
                ADD head text DEFAULT SUBSTRING('bc' FOR '1'),
                ADD tail text DEFAULT SUBSTRING('abc' FROM 'b')""")
            assert connection.execute(insertion).fetchone()[-4:] == ("b",) * 4
            defaults = query_value(connection, """
                SELECT string_agg(pg_get_expr(adbin, adrelid), ', ') FROM pg_attrdef
                WHERE pg_get_expr(adbin, adrelid) ILIKE '%substring%'""")
            assert connection.execute(f"SELECT {defaults}").fetchone() == ("b",) * 6
        group.wait_for_replicas()
        group.stop()
        run_tallydb("verify", "--data-dir", group.nodes[0].data_directory)


@pytest.mark.parametrize("column_type, text, setting", [
    ("interval", "1 day", "IntervalStyle = iso_8601"), ("float8", "1.25", "extra_float_digits = -14")])
def test_partial_index_of_the_old_release_ignores_output_settings(old_executable, tmp_path, column_type, text,
                                                                  setting):
    predicate = f"value::text = '{text}'"
    with contextlib.closing(ReplicaGroup(tmp_path / "group")) as group:
        start_nodes(group, old_executable)
        with group.connect() as connection:
            connection.execute(f"""CREATE TABLE t (code int, value {column_type});
                CREATE UNIQUE INDEX ON t (code) WHERE {predicate}; INSERT INTO t VALUES (1, '{text}')""")
        group.stop()
        start_nodes(group, TALLYDB_EXECUTABLE)

        with group.connect() as connection:
            connection.execute(f"SET {setting}")
            assert query_value(connection, f"SELECT count(*) FROM t WHERE code = 1 AND {predicate}") == 0
            for statement in ("REINDEX TABLE t", f"DELETE FROM t; INSERT INTO t VALUES (1, '{text}')"):
                with pytest.raises(psycopg.errors.UniqueViolation):
                    connection.execute("INSERT INTO t TABLE t")
                connection.execute(statement)
