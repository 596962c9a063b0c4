"""Each line of `tallydb log dump` identifies its tables and rows, and has all their columns."""

import contextlib
import json
import re

import psycopg
import pytest

from stream_consumer import StreamConsumer
from support.commands import run_tallydb
from support.paths import REPOSITORY_DIRECTORY
from support.replica_group import query_value
from support.repository import commit_event, commit_events, create_backup, list_archive_files
from support.waiting import wait_until


def dump_rows(group, *arguments):
    output = run_tallydb("log", "dump", "--json", "--data-dir", group.nodes[0].data_directory, *arguments)
    return [row for line in output.stdout.splitlines() for row in json.loads(line)["rows"]
            if row["table"] != "pg_catalog"]


def test_tables_have_distinct_names(start_group):
    group = start_group(1)
    stream_names = {
        "wallet.accounts": "wallet.accounts",
        '"wallet.accounts"': '"wallet.accounts"',
        '"""wallet.accounts"""': '"""wallet.accounts"""',
        'wallet."A"': 'wallet."A"',
        '"wallet.""A"""': '"wallet.""A"""',
        "pg_catalog": '"pg_catalog"',
        "keyspace_16384": '"keyspace_16384"',
        "keyspace_usage": "keyspace_usage",
        '"Mixed Case"': "Mixed Case",
    }
    with group.connect() as connection:
        connection.execute("CREATE SCHEMA wallet")
        for name in stream_names:
            connection.execute(f"CREATE TABLE {name} AS SELECT 1 AS id")

    assert [row["table"] for row in dump_rows(group)] == list(stream_names.values())


def test_put_has_the_columns_of_its_own_entry(start_group):
    group = start_group(1)
    with group.connect() as connection:
        index = commit_event(connection, 1)
        connection.execute("INSERT INTO events VALUES (2); ALTER TABLE events ADD a int DEFAULT 5, ADD b int")
    with StreamConsumer("--dir", group.directory) as consumer:
        consumer.start("--from-index", index, "--ignore-history")
        wait_until(lambda: len(consumer.lines) >= 2, "both commits are printed")

    assert [line["rows"][-1]["values"] for line in consumer.lines] == [
        {"number": "1"}, {"number": "2", "a": "5", "b": None}]


def test_escrow_update_has_a_column_that_was_added_before_the_dump(start_group):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute("""CREATE TABLE t (id int PRIMARY KEY, balance int) WITH (row_locking = 'escrow');
            INSERT INTO t VALUES (1, 100)""")
        connection.execute("ALTER TABLE t ADD fee int DEFAULT 5, ADD note text")
        connection.execute("BEGIN; UPDATE t SET balance = balance + 1 WHERE id = 1; COMMIT")
        index = query_value(connection, "SELECT tallydb_last_commit_index()")

    assert [row["values"] for row in dump_rows(group, "--from-index", index)] == [
        {"id": "1", "balance": "101", "fee": "5", "note": None}]


def test_sql_reads_the_row_ids_of_the_stream(start_group):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute("""CREATE TABLE t (n int UNIQUE, tags jsonb); CREATE INDEX ON t USING gin (tags);
            INSERT INTO t SELECT n, jsonb_build_array(n) FROM generate_series(1, 500) n;
            CREATE TABLE keyed (id int PRIMARY KEY)""")
        row_ids = {int(row["values"]["n"]): row["row_id"] for row in dump_rows(group)}
        for clause, numbers in [("", row_ids), ("ORDER BY -n", row_ids), ("WHERE n = 7", [7]),
                                ("WHERE n = 7 FOR UPDATE", [7]), ("WHERE n < 3 ORDER BY n", [1, 2]),
                                ("WHERE tags @> '[7]'", [7]), ("WHERE n IN (SELECT n + 499 FROM t)", [500])]:
            rows = connection.execute(f"SELECT n, tallydb_row_id FROM t {clause}").fetchall()
            assert dict(rows) == {number: row_ids[number] for number in numbers}, clause
        for statement in ["SELECT tallydb_row_id FROM keyed", "SELECT tallydb_row_id FROM t, keyed",
                          "INSERT INTO t VALUES (0) RETURNING tallydb_row_id", "SELECT tallydb_row_id"]:
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                connection.execute(statement)
        with pytest.raises(psycopg.errors.GroupingError):
            connection.execute("SELECT tallydb_row_id FROM t GROUP BY n")


@pytest.mark.parametrize("type_name, text, has_key_field", [
    ("char(8)", "EUR", False), ("numeric(12,2)", "100", False), ("numeric", "1.5", False),
    ("numeric", "1.50", True), ("interval month", "1 mon", True), ("float8", "-0", True),
    ("numeric(4,2)[]", "{1}", True), ("jsonb", "1.0", True)])
def test_put_and_delete_identify_a_row_by_one_text(start_group, type_name, text, has_key_field):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute(f"CREATE TABLE t (id {type_name} PRIMARY KEY); INSERT INTO t VALUES ('{text}')")
        connection.execute("DELETE FROM t")

    put, delete = dump_rows(group)
    assert (put.get("key", put["values"]), "key" in put) == (delete["values"], has_key_field)


def test_archive_dump_refuses_a_missing_file_at_either_end_of_its_times(start_archiving_group, repository):
    group = start_archiving_group()
    create_backup(group.nodes[0], repository)
    with group.connect() as connection:
        commit_events(group, [0], repository)
        first_time = query_value(connection, "SELECT clock_timestamp()::text")
        index = commit_events(group, [1], repository)
        last_time = query_value(connection, "SELECT clock_timestamp()::text")
        commit_events(group, [2], repository)
    create_backup(group.nodes[0], repository)
    group.stop()
    next(path for _, last_index, path in list_archive_files(repository) if last_index >= index).unlink()

    for arguments in (["--from-time", first_time], ["--to-time", last_time]):
        result = run_tallydb("log", "dump", "--repository", repository, *arguments, check=False)
        assert "is missing" in result.stderr


def test_stream_leaves_a_paused_node(group):
    group.promote_node(group.nodes[1])
    with group.connect() as connection, StreamConsumer("--dir", group.directory, "--timeout", 5) as consumer:
        consumer.start()
        consumer.apply_until(commit_event(connection, 0) - 1)
        group.nodes[0].pause()
        try:
            consumer.apply_until(commit_event(connection, 1) - 1)
        finally:
            group.nodes[0].resume()


@pytest.mark.parametrize("is_primary", [True, False])
def test_copy_procedure_of_the_manual_excludes_a_concurrent_rename(start_group, is_primary):
    manual = (REPOSITORY_DIRECTORY / "docs/log-dump.md").read_text()
    statements = re.search(r"## Starting from a copy.*?```sql(.*?);\s*```", manual, re.S)[1].split(";")
    group = start_group(2)
    node = group.wait_for_primary() if is_primary else group.get_replicas()[0]
    with group.connect() as connection, node.connect() as copier:
        connection.execute("CREATE TABLE accounts AS SELECT 1; CREATE TABLE transfers AS SELECT 2")
        index = query_value(connection, "SELECT tallydb_last_commit_index()")
        values = []
        for statement in map(str.strip, statements):
            cursor = copier.execute(statement.replace(":first_index", str(index)))
            if statement.startswith("TABLE"):
                values += cursor.fetchone()
            elif "tallydb_applied_index" in statement:
                assert cursor.fetchone()[0] >= index
                with contextlib.suppress(psycopg.errors.LockNotAvailable):
                    connection.execute("""SET lock_timeout = 50; ALTER TABLE accounts RENAME TO t;
                        ALTER TABLE transfers RENAME TO accounts; ALTER TABLE t RENAME TO transfers""")
        assert values == [1, 2]
