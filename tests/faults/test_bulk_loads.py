"""The statements of pg_restore on a table beyond max_transaction_size_mb."""

import concurrent.futures
import random
import time

import psycopg
import pytest

from support.commands import run_tallydb
from support.replica_group import query_value
from support.repository import create_backup, purge_log_beyond, restore_and_connect

ROW_COUNT = 30_000
# With this budget, a sort has many runs.
SETTINGS = {"max_transaction_size_mb": 1, "memory_budget_mb": 32}
DEFINITION = "CREATE TABLE notes (id int, body text)"


def copy_rows(connection, extra_lines=()):
    row_ids = random.sample(range(ROW_COUNT), ROW_COUNT)
    with connection.cursor().copy("COPY notes FROM STDIN") as copy:
        copy.write("".join([f"{row_id}\t{row_id * 7919 % ROW_COUNT:0400}\n" for row_id in row_ids]))
        copy.write("".join(extra_lines))


def assert_rows_are_indexed(connection):
    assert query_value(connection, "SELECT count(DISTINCT id) FROM notes WHERE id >= 0") == ROW_COUNT
    assert query_value(connection, f"SELECT id FROM notes WHERE body = '{7919:0400}'") == 1


def test_one_transaction_loads_indexes_and_changes_a_table(start_group):
    group = start_group(node_count=1, **SETTINGS)
    with group.connect() as connection:
        connection.execute(DEFINITION)
        connection.execute("BEGIN")
        copy_rows(connection, [f"5\t{0:0400}\n"])
        for column, key in (("id", "PRIMARY KEY"), ("body", "UNIQUE")):
            connection.execute("SAVEPOINT attempt")
            with pytest.raises(psycopg.errors.UniqueViolation, match=rf"Key \({column}\)=\((5|0+)\) is dup"):
                connection.execute(f"ALTER TABLE notes ADD {key} ({column})")
            connection.execute("ROLLBACK TO attempt")
        assert connection.execute(f"DELETE FROM notes WHERE id = 5 AND body = '{0:0400}'").rowcount == 1
        connection.execute("CREATE UNIQUE INDEX ON notes (body); ALTER TABLE notes ADD PRIMARY KEY (id)")
        assert connection.execute("INSERT INTO notes VALUES (7) ON CONFLICT DO NOTHING").rowcount == 0
        connection.execute("UPDATE notes SET body = 'changed' WHERE id = 7; PREPARE TRANSACTION 'load'")
    group.kill()
    group.start()

    with group.connect() as connection:
        connection.execute("COMMIT PREPARED 'load'")
        assert_rows_are_indexed(connection)
        assert query_value(connection, "SELECT id FROM notes WHERE body = 'changed'") == 7
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            connection.execute("UPDATE notes SET id = id")
        with pytest.raises(psycopg.errors.UniqueViolation, match=f"line {ROW_COUNT + 1}"):
            with connection.transaction():
                connection.execute("TRUNCATE notes")
                copy_rows(connection, ["5\tother\n"])
        with connection.transaction():
            connection.execute("TRUNCATE notes")
            copy_rows(connection)
        assert_rows_are_indexed(connection)
    group.stop()
    run_tallydb("verify", "--data-dir", group.nodes[0].data_directory)


def test_each_statement_is_atomic_when_every_node_is_killed(start_group):
    group = start_group(**SETTINGS)
    index_count = "SELECT count(*) FROM pg_index"
    steps = [(copy_rows, "SELECT count(*) FROM notes", 0, ROW_COUNT),
             (lambda connection: connection.execute("ALTER TABLE notes ADD PRIMARY KEY (id)"),
              index_count, 0, 1),
             (lambda connection: connection.execute("CREATE INDEX ON notes (body)"), index_count, 1, 2)]
    with group.connect() as connection:
        connection.execute(DEFINITION)
    for run_statement, query, old_value, new_value in steps:
        with (group.connect() as connection, group.connect() as observer,
              concurrent.futures.ThreadPoolExecutor() as executor):
            # Each statement logs about 48 chunks, the last of which are compressed.
            kill_index = query_value(observer, "SELECT tallydb_applied_index()") + random.randrange(2, 54)
            print(f"kill_index={kill_index}")
            result = executor.submit(run_statement, connection)
            while not result.done() and query_value(observer, "SELECT tallydb_applied_index()") < kill_index:
                time.sleep(0.001)
            group.kill()
        group.start()
        with group.connect() as connection:
            value = query_value(connection, query)
            assert value == new_value or (value == old_value and result.exception())
            if value == old_value:
                run_statement(connection)

    group.wait_for_replicas()
    for node in group.nodes:
        with node.connect() as connection:
            assert_rows_are_indexed(connection)
    run_tallydb("compare", "--dir", group.directory)
    group.stop()
    run_tallydb("verify", "--data-dir", group.nodes[0].data_directory)


def test_log_dump_prints_every_row_of_compressed_chunks(start_group):
    group = start_group(node_count=1)
    with group.connect() as connection:
        connection.execute(DEFINITION)
        copy_rows(connection)
    group.stop()

    records = run_tallydb("log", "dump", "--data-dir", group.nodes[0].data_directory, "--json").stdout

    assert records.count('{"table":"notes"') == ROW_COUNT


def test_compressed_prepare_survives_a_seed_and_a_restore(start_archiving_group, repository):
    group = start_archiving_group(node_count=4)
    primary, replica = group.wait_for_primary(), group.get_replicas()[0]
    replica.stop()
    with group.connect() as connection:
        connection.execute(f"BEGIN; {DEFINITION}; CREATE INDEX ON notes (body)")
        copy_rows(connection)
        connection.execute("PREPARE TRANSACTION 'load'")
        prepare_index = query_value(connection, "SELECT tallydb_applied_index()")
    for node in set(group.nodes) - {replica}:
        purge_log_beyond(group, prepare_index, node)
    create_backup(primary, repository)
    # The stopped voter missed the backup, so `restore` cannot identify its archive.
    with restore_and_connect(group, repository, "--archive", repository) as connection:
        connection.execute("COMMIT PREPARED 'load'")
        assert_rows_are_indexed(connection)
    group.stop()
    assert sum(line.count(b'{"table":"notes"') for line in primary.iterate_log_lines()) == ROW_COUNT

    group.start()
    group.wait_for_replicas()
    group.wait_for_voters()
    group.promote_node(replica)
    with replica.connect() as connection:
        connection.execute("COMMIT PREPARED 'load'")
        assert_rows_are_indexed(connection)
