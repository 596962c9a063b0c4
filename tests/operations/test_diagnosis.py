"""Statistics views, wait events, the log of slow statements, the monitoring role and the audit log."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.commands import run_tallydb
from support.replica_group import query_value
from support.waiting import wait_until


def read_log(node):
    return node.data_directory.with_suffix(".log").read_text()


def read_audit_records(node):
    return [json.loads(line) for line in re.findall(r"^AUDIT: (.*)\n", read_log(node), re.MULTILINE)]


def test_statement_statistics_merge_constants_protocols_and_event_loops(start_group):
    group = start_group(1, sql_thread_count=2)
    with group.connect() as first, group.connect() as second:
        first.execute("CREATE EXTENSION pg_stat_statements; CREATE TABLE t (id int PRIMARY KEY, memo text)")
        first.execute("SELECT pg_stat_statements_reset()")
        first.execute("INSERT INTO t VALUES (1, 'secret')")
        second.execute("SELECT pg_sleep(0.05); INSERT /* secret */  INTO t\nVALUES (2, $$secret$$);")
        second.execute("INSERT INTO t VALUES (%s, %s)", [3, "secret"])
        with pytest.raises(psycopg.errors.UniqueViolation):
            first.execute("INSERT INTO t VALUES (1, 'secret')")
        first.execute(f"UPDATE t SET memo = '{'secret' * 100_000}'")
        for gid in ("secret1", "secret2"):
            first.execute(f"BEGIN; TABLE t; PREPARE TRANSACTION '{gid}'")
        counts = {query: (calls, rows) for query, calls, rows
                  in first.execute("SELECT query, calls, rows FROM pg_stat_statements")}

        assert counts == {
            "SELECT pg_stat_statements_reset()": (1, 1), "INSERT INTO t VALUES ($1, $2)": (3, 3),
            "SELECT pg_sleep($1)": (1, 1), "UPDATE t SET memo =": (1, 3), "BEGIN": (2, 0), "TABLE t": (2, 6),
            "PREPARE TRANSACTION $1": (2, 0)}
        assert query_value(first, "SELECT min_exec_time FROM pg_stat_statements WHERE query ~ 'sleep'") >= 50


def test_statement_statistics_are_bounded_and_keep_frequent_statements(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute("SELECT pg_stat_statements_reset()")
        connection.execute("; ".join(f"SELECT 1 AS c{number}; SELECT 1 AS kept" for number in range(1500)))
        calls = dict(connection.execute("SELECT query, calls FROM pg_stat_statements").fetchall())
    assert len(calls) <= 1000 and calls["SELECT $1 AS kept"] == 1500


@pytest.mark.parametrize("name", ["exclusive", "escrow"])
def test_usage_of_tables_and_indexes(single_node_group, name):
    with single_node_group.connect() as connection:
        connection.execute(f"""
            CREATE TABLE {name} (id int PRIMARY KEY, used int UNIQUE, unused int UNIQUE, balance int)
                WITH (row_locking = '{name}')""")
        for statement in ("SELECT pg_stat_reset()",
                          f"INSERT INTO {name} SELECT n, n, n, 0 FROM generate_series(1, 10) n",
                          f"UPDATE {name} SET balance = balance + 1 WHERE id = 1",
                          f"DELETE FROM {name} WHERE used = 2", f"SELECT * FROM {name} WHERE used = 3",
                          f"SELECT sum(balance) FROM {name}"):
            connection.execute(statement)

        assert connection.execute(
            "SELECT seq_scan, seq_tup_read, idx_scan, n_tup_ins, n_tup_upd, n_tup_del"
            " FROM pg_stat_user_tables WHERE relname = %s", [name]).fetchone() == (1, 9, 3, 10, 1, 1)
        assert dict(connection.execute(
            "SELECT indexrelname, idx_scan FROM pg_stat_user_indexes WHERE relname = %s", [name]).fetchall()
        ) == {f"{name}_pkey": 1, f"{name}_used_key": 2, f"{name}_unused_key": 0}


def wait_for_event(observer, connection, expected_event):
    query = "SELECT wait_event_type || ':' || wait_event FROM pg_stat_activity WHERE pid = %s"
    wait_until(lambda: query_value(observer, query, [connection.info.backend_pid]) == expected_event,
               f"the wait event is {expected_event}")


def test_wait_events_and_locks_of_a_prepare(single_node_group):
    with (single_node_group.connect() as observer, single_node_group.connect() as connection,
          ThreadPoolExecutor() as executor):
        observer.execute("CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1)")
        observer.execute("BEGIN; DELETE FROM holds; PREPARE TRANSACTION 'hold'")
        observer.execute("SELECT pg_advisory_lock(1)")
        assert observer.execute(
            "SELECT pid, virtualtransaction, mode FROM pg_locks WHERE relation = 'holds'::regclass"
        ).fetchall() == [(None, "-1/hold", "RowExclusiveLock")]
        for statement, expected_event in {
                "DELETE FROM holds": "Lock:tuple", "TRUNCATE holds": "Lock:relation",
                "SELECT pg_advisory_lock(1)": "Lock:advisory", "SELECT pg_sleep(70)": "Timeout:PgSleep",
                "SELECT tallydb_wait_for_index(1000000)": "IPC:LogApply"}.items():
            result = executor.submit(connection.execute, f"SET statement_timeout = '70s'; {statement}")
            wait_for_event(observer, connection, expected_event)
            connection.cancel()
            assert isinstance(result.exception(), psycopg.errors.QueryCanceled)
            wait_for_event(observer, connection, "Client:ClientRead")


def test_replication_view_shows_a_lagging_replica(start_group):
    group = start_group(election_timeout_ms=3000)
    group.wait_for_replicas()
    with group.connect() as connection:
        wait_until(lambda: connection.execute("SELECT state, sync_state FROM pg_stat_replication").fetchall()
                   == [("streaming", "quorum")] * 3, "three replicas stream")
        replica = group.get_replicas()[0]

        def is_lag_reported():
            replica.pause()
            connection.execute("CREATE TABLE t (); DROP TABLE t; SELECT pg_current_xact_id()")
            connection.execute("SELECT pg_sleep(0.6)")
            ports = connection.execute("SELECT client_port FROM pg_stat_replication WHERE replay_lag > '.2 s'"
                                       " AND replay_lsn < tallydb_applied_index()").fetchall()
            replica.resume()
            group.wait_for_replicas()
            return ports == [(replica.sql_port,)]

        wait_until(is_lag_reported, "only the paused replica lags")


def test_slow_statements_are_logged_without_their_constants(start_group):
    group = start_group(2, log_min_duration_statement="300ms", election_timeout_ms=3000)
    primary, [replica] = group.wait_for_primary(), group.get_replicas()
    with group.connect() as connection, ThreadPoolExecutor() as executor:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
        connection.execute("SET log_min_duration_statement = '1h'; SELECT pg_sleep(0.3) AS quiet; RESET ALL")
        connection.execute("SELECT pg_sleep(0.3), 'secret' AS \"two\nlines\"")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SET statement_timeout = 400; SELECT pg_sleep(60)")
        replica.pause()
        wait_until(replica.is_paused, "every thread of the replica has stopped")
        result = executor.submit(connection.execute, "INSERT INTO t VALUES (1)")
        with pytest.raises(TimeoutError):
            result.result(timeout=1)
        replica.resume()
    wait_until(lambda: "replication wait after statement: INSERT INTO t" in read_log(primary), "a log line")
    log = read_log(primary)
    assert r'statement: SELECT pg_sleep($1), $2 AS \"two\nlines\"' in log
    assert "error 57014 in statement: SELECT pg_sleep($1)" in log
    assert "secret" not in log and "quiet" not in log


def test_monitoring_role_sees_activity_but_no_rows(single_node_group):
    with single_node_group.connect() as administrator:
        administrator.execute("CREATE ROLE watcher LOGIN PASSWORD 'x'; CREATE TABLE salaries (amount int)")
        administrator.execute("TABLE salaries")
        with single_node_group.connect(user="watcher", password="x") as watcher:
            def count_visible_texts():
                return [query_value(watcher, f"SELECT count(*) FROM {view} WHERE query = 'TABLE salaries'")
                        for view in ("pg_stat_activity", "pg_stat_statements")]

            assert count_visible_texts() == [0, 0]
            administrator.execute("GRANT pg_monitor TO watcher")
            administrator.execute("TABLE salaries")
            assert count_visible_texts() == [1, 1]
            for statement in ("TABLE salaries", "SELECT pg_stat_reset()", "SELECT pg_reload_conf()",
                              "SET log_min_duration_statement = -1",
                              "ALTER ROLE watcher SET log_min_duration_statement = -1"):
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    watcher.execute(statement)
        with pytest.raises(psycopg.OperationalError, match="permission denied"):
            single_node_group.connect(user="watcher", password="x", options="-c log_min_duration_statement=0")
        for statement in ("DROP ROLE pg_monitor", "ALTER ROLE pg_monitor LOGIN"):
            with pytest.raises(psycopg.errors.ReservedName):
                administrator.execute(statement)


def test_audit_log_has_logins_changes_and_commands_without_secrets(start_group, tmp_path):
    group = start_group(1)
    node = group.nodes[0]
    with group.connect(application_name='a\n"b') as connection:
        pid = str(connection.info.backend_pid)
        connection.execute("CREATE ROLE teller LOGIN PASSWORD 'secret' -- secret")
        connection.execute("DO $$ BEGIN EXECUTE 'ALTER ROLE teller PASSWORD U&''secret'' '; END $$")
        connection.execute("BEGIN; CREATE TABLE a AS SELECT E'secret' AS b; LOCK a; TABLE a; ROLLBACK")
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("DROP TABLE a")
    with pytest.raises(psycopg.OperationalError):
        group.connect(user="teller", password="wrong secret")
    run_tallydb("credentials", "reset-password", "--dir", group.directory, "--role", "teller",
                "--password-file", tmp_path / "password")
    group.stop()

    records = read_audit_records(node)
    assert [(record["event"], record.get("statement") or record.get("outcome"), record.get("sqlstate"))
            for record in records if record.get("pid") == pid] == [
        ("login", None, "00000"),
        ("role", "CREATE ROLE teller LOGIN PASSWORD $1", "00000"), ("transaction_end", "commit", None),
        ("role", "ALTER ROLE teller PASSWORD $1", "00000"), ("transaction_end", "commit", None),
        ("ddl", "CREATE TABLE a AS SELECT $1 AS b", "00000"), ("transaction_end", "rollback", None),
        ("ddl", "DROP TABLE a", "42P01"), ("transaction_end", "rollback", None)]
    assert records[0]["application_name"] == 'a\n"b'
    assert (records[-2]["user"], records[-2]["sqlstate"]) == ("teller", "28P01")
    assert (records[-1]["command"], records[-1]["arguments"]) == ("reset_password", '{"role":"teller"}')
    assert sorted(record["number"] for record in records) == list(range(1, len(records) + 1))
    assert "secret" not in read_log(node) and "SCRAM" not in read_log(node)
