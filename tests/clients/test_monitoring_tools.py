"""postgres_exporter, pg_activity, pgAdmin's first queries, and the views that they read."""

import contextlib
import os
import pty
import re
import shutil
import subprocess
import termios
import urllib.request

import psycopg
import pytest

from support.commands import run_command
from support.ports import PortBlock
from support.replica_group import HOST, query_value
from support.waiting import wait_until

MONITOR = {"user": "monitor", "password": "monitor"}
# Runs the queries of every screen of pg_activity, through its own classes.
PG_ACTIVITY_PROGRAM = """
import sys
import psycopg2.extensions
from pgactivity.data import Data
options = psycopg2.extensions.parse_dsn(sys.argv[1])
data = Data.pg_connect(host=options["host"], port=options["port"], user=options["user"],
                       password=options["password"], database=options["dbname"],
                       hide_queries_in_logs=options["user"] == "tallydb")
data.pg_is_local_access()
information = data.pg_get_server_information()
print(information.total, information.wal_senders, information.wal_receivers,
      information.temporary_file.temp_files,
      len(data.pg_get_activities()), len(data.pg_get_waiting()), len(data.pg_get_blocking()))
"""


@pytest.fixture(scope="module")
def group(start_module_group, tmp_path_factory):
    group = start_module_group(2)
    with group.connect() as connection:
        connection.execute(
            "CREATE USER monitor PASSWORD 'monitor' IN ROLE pg_monitor; CREATE USER teller PASSWORD 't'"
        )
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    group.wait_for_replicas()
    return group


def make_connection_string(node, **options):
    return psycopg.conninfo.make_conninfo(
        **{
            "host": HOST,
            "port": node.sql_port,
            "dbname": "tallydb",
            "sslmode": "disable",
            "user": "tallydb",
            "password": node.group.get_connection_options()["password"],
            **options,
        }
    )


@pytest.mark.parametrize("is_primary", [True, False])
def test_postgres_exporter_scrapes_without_an_error(group, tmp_path, is_primary):
    node = group.wait_for_primary() if is_primary else group.get_replicas()[0]
    ports, log_path = PortBlock(), tmp_path / "exporter.log"
    address = f"{HOST}:{ports.base_port}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with open(log_path, "w") as log_file, subprocess.Popen(
        [shutil.which("prometheus-postgres-exporter"), f"--web.listen-address={address}"],
        stderr=log_file,
        env={"DATA_SOURCE_NAME": make_connection_string(node, **MONITOR)},
    ) as exporter:
        try:
            metrics = wait_until(
                lambda: opener.open(f"http://{address}/metrics", timeout=30).read().decode(),
                "the exporter answers",
                ignored_errors=OSError,
            )
        finally:
            exporter.kill()
            ports.close()
    assert not re.search("level=error|err=", log_path.read_text())
    for pattern in (
        "pg_up 1",
        "pg_exporter_last_scrape_error 0",
        "pg_stat_database_xact_commit{.*} [1-9]",
        "pg_settings_lock_timeout_seconds{.*} 30",
    ):
        assert re.search(f"^{pattern}", metrics, re.MULTILINE), pattern
    assert ("pg_stat_replication_pg_wal_lsn_diff" in metrics) == is_primary


def test_pg_activity_shows_a_lock_wait(group):
    primary = group.wait_for_primary()
    with group.connect() as holder, group.connect() as waiter:
        holder.execute("BEGIN; LOCK accounts")
        waiter.pgconn.send_query(b"TABLE accounts")
        wait_until(
            lambda: query_value(holder, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "a lock wait"
        )
        for options in ({}, MONITOR):
            output = run_command(
                "/usr/bin/python3", "-c", PG_ACTIVITY_PROGRAM, make_connection_string(primary, **options)
            )
            assert output.stdout.split()[1:] == ["1", "0", "0", "2", "1", "1"]
        holder.execute("ROLLBACK")
        while waiter.pgconn.get_result():
            pass


@pytest.mark.parametrize("options", [{}, MONITOR], ids=["superuser", "monitor"])
def test_pg_activity_draws_each_screen_in_a_terminal(group, options):
    terminal, program_terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (50, 250))
    os.set_blocking(terminal, False)
    output = bytearray()

    def wait_for_screen(*expected_texts):
        def has_texts():
            with contextlib.suppress(BlockingIOError):
                output.extend(os.read(terminal, 1 << 16))
            assert program.poll() is None, output.decode()
            return all(text in output for text in expected_texts)

        output.clear()
        wait_until(has_texts, f"pg_activity shows {expected_texts}")

    with group.connect() as holder, group.connect() as waiter, subprocess.Popen(
        [shutil.which("pg_activity"), make_connection_string(group.wait_for_primary(), **options)],
        stdin=program_terminal,
        stdout=program_terminal,
        stderr=program_terminal,
        env={"TERM": "xterm", "LANG": "C.UTF-8"},
    ) as program:
        try:
            holder.execute("BEGIN; LOCK accounts")
            waiter.pgconn.send_query(b"TABLE accounts")
            wait_for_screen(b"RUNNING QUERIES", b"TABLE accounts")
            os.write(terminal, b"2")
            wait_for_screen(b"WAITING QUERIES", b"AccessShareLock")
            os.write(terminal, b"3")
            wait_for_screen(b"BLOCKING QUERIES", b"LOCK accounts")
            os.write(terminal, b"q")
            assert program.wait(timeout=30) == 0
        finally:
            program.kill()
            os.close(terminal)
            os.close(program_terminal)
            holder.execute("ROLLBACK")
            while waiter.pgconn.get_result():
                pass


def test_connection_queries_of_pgadmin(group):
    with group.connect() as connection:
        assert (
            query_value(
                connection,
                "SELECT set_config('bytea_output', 'hex', false) FROM pg_show_all_settings() "
                "WHERE name = 'bytea_output'",
            )
            == "hex"
        )
        assert connection.execute(
            "SELECT gss_authenticated, encrypted, host(inet_server_addr()), inet_server_port() "
            "FROM pg_stat_gssapi WHERE pid = pg_backend_pid()"
        ).fetchall() == [(False, False, HOST, connection.info.port)]
        assert query_value(
            connection,
            "SELECT client_port = inet_client_port() AND usesysid = 10 "
            "FROM pg_stat_activity WHERE pid = pg_backend_pid()",
        )


def test_database_statistics_count_the_transactions_of_open_and_closed_sessions(start_group):
    group = start_group(1)
    query = "SELECT xact_commit, xact_rollback, tup_inserted, sessions, numbackends FROM pg_stat_database"
    with group.connect() as observer:
        observer.execute("CREATE TABLE events (id int PRIMARY KEY)")
        wait_until(lambda: observer.execute(query).fetchone()[-1] == 1, "the other sessions have ended")
        observer.execute("SELECT pg_stat_reset()")
        with group.connect() as writer:
            writer.execute("INSERT INTO events VALUES (1), (2)")
            writer.execute("BEGIN; ROLLBACK")
            for statement in ("SELECT 1 / count(*) FROM events WHERE id = 3", "BEGIN; SELECT 1 / 0"):
                with pytest.raises(psycopg.errors.DivisionByZero):
                    writer.execute(statement)
            writer.execute("ROLLBACK")
            assert observer.execute(query).fetchone() == (2, 3, 2, 1, 2)
            assert query_value(
                observer,
                "SELECT state_change >= query_start AND state_change <= clock_timestamp() "
                f"FROM pg_stat_activity WHERE pid = {writer.info.backend_pid}",
            )
        wait_until(
            lambda: observer.execute(query).fetchone()[1:] == (3, 2, 1, 1), "the closed session is counted"
        )


def test_archiver_view_follows_the_archive(start_archiving_group):
    with start_archiving_group().connect() as connection:
        connection.execute("CREATE TABLE events (id int)")
        index = query_value(connection, "SELECT tallydb_last_commit_index()")
        wait_until(
            lambda: query_value(
                connection,
                f"SELECT archived_count >= {index} AND "
                "last_archived_time > pg_postmaster_start_time() FROM pg_stat_archiver",
            ),
            "the commit is archived",
        )


def test_only_a_replica_has_a_receiver_and_a_replay_time(group):
    query = """SELECT (SELECT sender_port FROM pg_stat_wal_receiver),
        pg_last_xact_replay_timestamp() <= clock_timestamp()"""
    with group.connect() as primary, group.get_replicas()[0].connect() as replica:
        assert primary.execute(query).fetchone() == (None, None)
        wait_until(
            lambda: replica.execute(query).fetchone() == (primary.info.port, True), "the replica is streaming"
        )


def test_temporary_files_and_paths_need_a_monitoring_role(group):
    with group.connect() as writer, group.connect(**MONITOR) as monitor, group.connect(
        user="teller", password="t"
    ) as teller:
        writer.execute("BEGIN; CREATE TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)")
        assert query_value(monitor, "SELECT sum(size) FROM pg_ls_tmpdir()") > 0
        assert query_value(monitor, "SHOW data_directory") == str(group.wait_for_primary().data_directory)
        for statement in ("SELECT * FROM pg_ls_tmpdir()", "SHOW data_directory"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                teller.execute(statement)
        writer.execute("ROLLBACK")


def test_setting_types_equal_those_of_postgresql(group, postgresql):
    with group.connect() as actual, postgresql.connect() as expected:
        expected.execute("DO 'BEGIN END'")  # Defines the settings of PL/pgSQL.
        types, expected_types = (
            dict(connection.execute("SELECT name, vartype FROM pg_settings"))
            for connection in (actual, expected)
        )
    names = types.keys() & expected_types.keys()
    assert len(names) > 80 and {name: types[name] for name in names} == {
        name: expected_types[name] for name in names
    }


def test_explain_as_json_has_the_nodes_of_the_text(group):
    def list_nodes(node):
        return [node, *(descendant for child in node.get("Plans", []) for descendant in list_nodes(child))]

    query = "SELECT count(*), (SELECT max(id) + length('\"\\é') FROM accounts) FROM accounts WHERE id % 2 = 1"
    with group.connect() as connection:
        lines = [
            line.removeprefix(" -> ").strip(" ->")
            for (line,) in connection.execute(f"EXPLAIN {query}")
            if not line.startswith("SubPlan")
        ]
        (document,) = query_value(connection, f"EXPLAIN (ANALYZE, FORMAT JSON) {query}")
    nodes = list_nodes(document["Plan"])
    assert [node["Description"] for node in nodes] == lines
    assert ("Table Scan", "accounts", 1) in [
        (node["Node Type"], node.get("Relation Name"), node["Actual Rows"]) for node in nodes
    ]
    assert document["Execution Time"] >= 0
