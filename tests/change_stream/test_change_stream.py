"""A replay of `tallydb log dump --follow` equals the tables."""

import itertools
import json
import random
import shutil
import signal
import threading

import psycopg
import pytest

from stream_consumer import StreamConsumer
from support.commands import run_tallydb
from support.replica_group import query_value
from support.repository import (commit_event, create_backup, create_restore_target, purge_log_beyond,
                                write_log_segments)
from support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

TABLE_NAMES = ["a", "b", "c"]
LARGE_ROWS = "SELECT id, repeat('x', 100000) FROM generate_series({0}, {0} + 24) AS id"


def commit_marker(connection):
    """Returns the index before that of a new entry."""
    connection.execute("CREATE TABLE IF NOT EXISTS markers (id int); INSERT INTO markers VALUES (0)")
    return query_value(connection, "SELECT tallydb_last_commit_index()") - 1


def read_table(connection, name):
    result = connection.execute(f"SELECT * FROM {name}").pgresult
    return [{result.fname(column).decode(): value and value.decode() for column in range(result.nfields)
             for value in [result.get_value(row, column)]} for row in range(result.ntuples)]


def generate_statement(connection, generator, number):
    name, other_name = generator.sample(TABLE_NAMES, 2)
    added_columns = [column.name for column in connection.execute(f"TABLE {name} LIMIT 0").description][2:]
    definition = f"{name} (id int {generator.choice(['PRIMARY KEY', 'UNIQUE', ''])}, body text)"
    statements = [
        *[f"INSERT INTO {name} VALUES ({100 * number}, 'small')"] * 3,
        *[f"INSERT INTO {name} {LARGE_ROWS.format(100 * number)}"] * 2,
        f"UPDATE {name} SET body = '{number}' WHERE id % 3 <> {number % 3}",
        f"UPDATE {name} SET id = -id WHERE id % 2 = 0",
        f"DELETE FROM {name} WHERE id % 5 <> {number % 5}",
        f"TRUNCATE {name}",
        f"DROP TABLE {name}; CREATE TABLE {definition}",
        f"ALTER TABLE {name} RENAME TO t; ALTER TABLE {other_name} RENAME TO {name};"
        f" ALTER TABLE t RENAME TO {other_name}",
        f"ALTER TABLE {name} ADD c{number} int DEFAULT {generator.choice([number, 'NULL'])}",
        f"ALTER TABLE {name} ALTER id TYPE {generator.choice(['int', 'bigint', 'numeric'])}",
        f"CREATE INDEX ON {name} (id)",
    ]
    for column in added_columns[:1]:
        statements += [f"ALTER TABLE {name} DROP {column}",
                       f"ALTER TABLE {name} RENAME {column} TO c{number}"]
    return generator.choice(statements)


def fail_over(group):
    group.wait_for_primary().kill()
    group.wait_for_primary()
    group.start()
    group.wait_for_replicas()


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(2, 8))])
def test_replay_from_any_index_equals_the_tables(start_group, seed):
    group = start_group(log_segment_size_mb=1, log_retention_size_mb=40, election_timeout_ms=500)
    generator, numbers = random.Random(seed), itertools.count(1)
    with StreamConsumer("--dir", group.directory) as consumer:
        consumer.start()
        with group.connect() as connection:
            for name in TABLE_NAMES:
                connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, body text)")
        for step in range(1, 46):
            ending = generator.choice(["COMMIT", "COMMIT", "COMMIT PREPARED", "ROLLBACK PREPARED"])
            with group.connect() as connection:
                connection.execute("BEGIN")
                for _ in range(generator.randint(1, 5)):
                    connection.execute(generate_statement(connection, generator, next(numbers)))
                connection.execute(ending if ending == "COMMIT" else f"PREPARE TRANSACTION '{step}'")
                index = commit_marker(connection)
                if step % 15 == 0:
                    consumer.apply_until(index)
                    for _ in range(8):
                        write_log_segments(connection)
                    fail_over(group)
            with group.connect() as connection:
                if ending != "COMMIT":
                    connection.execute(f"{ending} '{step}'")
                index = commit_marker(connection)
                consumer.apply_until(generator.randint(consumer.applied_index, index))
                if generator.random() < 0.7:
                    consumer.resume(uses_token=step % 4 != 0)
                consumer.apply_until(index)
                for name in TABLE_NAMES:
                    is_equal = (sorted(map(json.dumps, consumer.tables[name].list_rows()))
                                == sorted(map(json.dumps, read_table(connection, name))))
                    assert is_equal, f"table {name} differs after step {step}"
                assert not consumer.chunk_rows
    assert group.get_node_status(group.nodes[0])["first_log_index"] > 1


@pytest.mark.parametrize("arguments", [[], ["--from-now"]])
def test_new_stream_has_the_rows_of_a_purged_prepare(start_group, arguments):
    group = start_group(1, log_segment_size_mb=1, log_retention_size_mb=2)
    with group.connect() as connection, StreamConsumer("--dir", group.directory) as consumer:
        connection.execute(f"BEGIN; CREATE TABLE a AS {LARGE_ROWS.format(1)}; PREPARE TRANSACTION 'large'")
        purge_log_beyond(group, query_value(connection, "SELECT tallydb_last_commit_index()"))
        consumer.start(*arguments)
        consumer.tables["filler"].layout = [{"name": "body"}]
        wait_until(lambda: any(line["gid"] == "large" for line in consumer.lines), "the prepare is printed")
        connection.execute("COMMIT PREPARED 'large'")
        consumer.apply_until(commit_marker(connection))
        assert len(consumer.tables["a"].rows) == 25


def test_chunks_that_a_crash_interrupts_are_aborted(start_group):
    group = start_group(1)

    def insert_rows():
        with pytest.raises(psycopg.OperationalError), group.connect() as connection:
            # Each row has 100,000 bytes that LZ4 cannot compress.
            connection.execute("CREATE TABLE a AS SELECT (SELECT string_agg(md5(i::text), '') "
                               "FROM generate_series(1, 3125) i) FROM generate_series(1, 2000)")

    with StreamConsumer("--dir", group.directory) as consumer:
        consumer.start()
        writer = threading.Thread(target=insert_rows)
        writer.start()
        wait_until(lambda: any(line["type"] == "chunk" for line in consumer.lines), "a chunk is printed")
        group.kill()
        writer.join()
        group.start()
        with group.connect() as connection:
            index = commit_marker(connection)
        wait_until(lambda: consumer.lines[-1]["index"] > index, "the marker is printed")
        lines = list(consumer.lines)
        consumer.apply_until(index)
        assert (list(consumer.chunk_rows), list(consumer.tables)) == ([], [])

        lines = list(itertools.dropwhile(lambda line: line["type"] != "abort", lines))
        consumer.stop()
        consumer.start("--resume", lines[0]["resume_token"])
        wait_until(lambda: len(consumer.lines) >= len(lines), "the stream resumes after every chunk")
        assert consumer.lines == lines
        consumer.stop()
        consumer.start("--from-index", lines[0]["index"], "--ignore-history")
        first_line = wait_until(lambda: consumer.lines, "the stream starts after every chunk")[0]
        assert (first_line["type"], first_line["large_write_id"]) == ("abort", lines[0]["large_write_id"])


@pytest.mark.long
def test_line_can_exceed_the_size_limit_of_a_peer_message(start_group):
    group = start_group(1, memory_budget_mb=4000)
    with group.connect() as connection, StreamConsumer("--dir", group.directory) as consumer:
        consumer.start()
        connection.execute("CREATE TABLE a AS SELECT repeat(chr(1), 50000000) AS body")  # 300 MB as JSON.
        consumer.apply_until(commit_marker(connection))
        assert [len(row["body"]) for row in consumer.tables["a"].list_rows()] == [50_000_000]


def test_stream_leaves_a_removed_node_or_fails(group):
    group.promote_node(group.nodes[1])
    with (group.connect() as connection, StreamConsumer("--dir", group.directory) as consumer,
          StreamConsumer("--dir", group.directory, "--node", 0, "--timeout", 2) as node_consumer):
        for follower in (consumer, node_consumer):
            follower.start()
            follower.apply_until(commit_marker(connection))
        run_tallydb("member", "remove", "--dir", group.directory, "--node", 0)

        assert node_consumer.process.wait(DEFAULT_TIMEOUT_SECONDS) == 1
        consumer.apply_until(commit_marker(connection))


def test_stream_refuses_another_history(start_group, tmp_path):
    group = start_group(1)
    data_directory = group.nodes[0].data_directory
    group.stop()
    shutil.copytree(data_directory, tmp_path / "snapshot")
    group.start()
    with StreamConsumer("--dir", group.directory) as consumer:
        consumer.start()
        with group.connect() as connection:
            consumer.apply_until(commit_marker(connection))
        consumer.process.send_signal(signal.SIGSTOP)
        group.stop()
        shutil.rmtree(data_directory)
        shutil.move(tmp_path / "snapshot", data_directory)
        group.nodes[0].confirm_directory()
        group.start()
        with group.connect() as connection:
            for number in range(10):
                commit_event(connection, number)
        consumer.process.send_signal(signal.SIGCONT)

        assert consumer.process.wait(DEFAULT_TIMEOUT_SECONDS) == 1
        assert len(consumer.lines) == 1
    token = consumer.lines[0]["resume_token"]
    assert "different histories" in get_stream_error(data_directory, "--resume", token)


def get_stream_error(data_directory, *arguments):
    result = run_tallydb("log", "dump", "--follow", "--data-dir", data_directory, *arguments, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    return result.stderr


def test_restored_group_refuses_a_consumer_of_the_lost_entries(start_group, repository):
    group = start_group(1)
    create_backup(group.nodes[0], repository)
    with group.connect() as connection, StreamConsumer("--dir", group.directory) as consumer:
        consumer.start()
        for number in range(5):
            commit_event(connection, number)
        consumer.apply_until(commit_marker(connection))
    index, token = consumer.lines[0]["index"], consumer.lines[0]["resume_token"]

    with create_restore_target(group, repository) as node:
        node.create("restore", "--repository", repository)
        with node.start() as connection:
            assert "the log ends at" in get_stream_error(node.data_directory, "--resume", token)
            for number in range(10):
                commit_event(connection, number)
        assert "different histories" in get_stream_error(node.data_directory, "--resume", token)
        assert "--resume" in get_stream_error(node.data_directory, "--from-index", index)
        assert "resume token" in get_stream_error(node.data_directory, "--resume", token[:-4])
        with StreamConsumer("--data-dir", node.data_directory) as new_consumer:
            new_consumer.start("--from-index", index, "--ignore-history")
            assert wait_until(lambda: new_consumer.lines, "the stream starts")[0]["index"] >= index


def test_forced_group_continues_a_stream_whose_entries_it_has(start_group):
    group = start_group(1)
    node = group.nodes[0]
    with StreamConsumer("--data-dir", node.data_directory) as consumer:
        consumer.start()
        with group.connect() as connection:
            consumer.apply_until(commit_event(connection, 0) - 1)
        group.stop()
        run_tallydb("force-new-group", "--data-dir", node.data_directory, "--confirm")
        with node.run_alone(), group.wait_for_primary().connect() as connection:
            assert "--resume" in get_stream_error(node.data_directory, "--from-index", consumer.applied_index)
            consumer.resume()
            commit_event(connection, 1)
            consumer.apply_until(commit_marker(connection))
        assert consumer.tables["events"].list_rows() == [{"number": "0"}, {"number": "1"}]
