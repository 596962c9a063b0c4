"""CREATE INDEX, REINDEX and DROP INDEX with CONCURRENTLY, beside writers and prepared transactions."""

import concurrent.futures
import random
import time

import psycopg
import pytest

from isolation.test_online_schema_changes import run_clients
from support.commands import run_tallydb
from support.replica_group import query_value
from support.waiting import wait_until

ROW_COUNT = 8000
SCHEMA = f"""
    CREATE TABLE entries (id int PRIMARY KEY, code int, balance int DEFAULT 0) WITH (row_locking = 'escrow');
    INSERT INTO entries SELECT id, id FROM generate_series(1, {ROW_COUNT}) id"""


@pytest.fixture
def connection(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute(f"SET lock_timeout = '30s'; {SCHEMA}")
        yield connection
        connection.execute("DROP TABLE entries")


def wait_for_lock_waiter(connection):
    wait_until(lambda: query_value(connection, "SELECT bool_or(NOT granted) FROM pg_locks"), "the DDL waits")


def assert_index_matches_table(connection):
    query = f"SELECT code, id, balance FROM entries WHERE code IN {tuple(range(-20, 20))}"
    assert "by_code" in str(connection.execute(f"EXPLAIN {query}").fetchall())
    expected_rows = connection.execute("SELECT code, id, balance FROM entries WHERE id < 20").fetchall()
    assert sorted(connection.execute(query).fetchall()) == sorted(expected_rows)


@pytest.mark.parametrize("kind", ["", "UNIQUE"])
def test_index_is_exact_beside_transactions_that_reuse_keys(single_node_group, connection, kind):
    connection.execute("CREATE UNIQUE INDEX distinct_codes ON entries ((code + 0))")

    def change_rows(writer):
        gid = random.getrandbits(64)
        try:
            writer.execute("BEGIN; SET LOCAL lock_timeout = 20")
            row_id = random.randrange(12)
            for _ in range(3):
                writer.execute(random.choice([f"DELETE FROM entries WHERE id = {row_id}"] + 3 * [
                    f"INSERT INTO entries VALUES ({row_id}, {random.randrange(-20, 12)}) "
                    "ON CONFLICT (id) DO UPDATE SET code = excluded.code"]))
                time.sleep(random.choice([0, 0, 0.02]))
        except (psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected):
            writer.execute("ROLLBACK")
        except psycopg.errors.UniqueViolation as error:
            assert error.diag.constraint_name == "distinct_codes", "a stale entry has refused a key"
            writer.execute("ROLLBACK")
        else:
            writer.execute(f"PREPARE TRANSACTION '{gid}'")
            time.sleep(random.choice([0] * 9 + [0.4]))
            writer.execute(f"{random.choice(['COMMIT', 'COMMIT', 'ROLLBACK'])} PREPARED '{gid}'")

    for statement in [f"CREATE {kind} INDEX CONCURRENTLY by_code ON entries (code)",
                      "REINDEX INDEX CONCURRENTLY by_code"] * 4:
        with run_clients(single_node_group, change_rows):
            if statement.startswith("CREATE"):
                connection.execute("DROP INDEX CONCURRENTLY IF EXISTS by_code")
            connection.execute(statement)
        assert_index_matches_table(connection)


@pytest.mark.parametrize("decision", ["COMMIT", "ROLLBACK"])
def test_prepare_gets_the_entries_of_a_later_index_and_keeps_them_in_a_failover(start_group, decision):
    group = start_group()
    with group.connect() as connection:
        connection.execute(SCHEMA)
        connection.execute("""
            BEGIN; INSERT INTO entries VALUES (0, 0); DELETE FROM entries WHERE id = 1;
            UPDATE entries SET code = 5 - code WHERE id IN (2, 3);
            UPDATE entries SET balance = balance + 1 WHERE id = 4; PREPARE TRANSACTION 'old'""")
        connection.execute("CREATE UNIQUE INDEX CONCURRENTLY by_code ON entries (code)")
        connection.execute("REINDEX INDEX CONCURRENTLY by_code")
    group.wait_for_primary().kill()
    group.start()

    with group.connect() as connection:
        for code in (0, 1):
            with pytest.raises(psycopg.errors.LockNotAvailable):
                connection.execute(f"SET LOCAL lock_timeout = 50; INSERT INTO entries VALUES (-1, {code})")
        connection.execute(f"{decision} PREPARED 'old'")
        assert query_value(connection, "SELECT id FROM entries WHERE code = 2") == 2 + (decision == "COMMIT")
        assert_index_matches_table(connection)
    group.wait_for_replicas()
    group.stop()
    run_tallydb("verify", "--data-dir", group.nodes[0].data_directory)
    records = run_tallydb("log", "dump", "--data-dir", group.nodes[0].data_directory, "--json").stdout
    deletion_count = records.count('{"table":"entries","operation":"delete"')
    assert deletion_count == 1 + (decision == "COMMIT"), "only the prepare and its commit have the rows"


@pytest.mark.parametrize("write, definition", [
    ("INSERT INTO entries VALUES (0, 1)", "UNIQUE INDEX CONCURRENTLY ON entries (code)"),
    ("INSERT INTO entries VALUES (0, 0), (-1, 0)", "UNIQUE INDEX CONCURRENTLY ON entries (code)"),
    ("UPDATE entries SET balance = balance + 1 WHERE id = 1", "INDEX CONCURRENTLY ON entries (balance)")])
def test_build_waits_for_a_prepare_whose_entries_are_undecided(connection, write, definition):
    connection.execute(f"BEGIN; {write}; PREPARE TRANSACTION '{write}'")
    connection.execute("SET lock_timeout = 500")

    with pytest.raises(psycopg.errors.LockNotAvailable):
        connection.execute(f"CREATE {definition}")

    connection.execute(f"COMMIT PREPARED '{write}'")
    assert query_value(connection, "SELECT count(*) FROM pg_indexes WHERE tablename = 'entries'") == 1


def test_serializable_read_of_a_new_index_conflicts_with_an_older_prepare(single_node_group, connection):
    connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO entries VALUES (0, 0);"
                       "PREPARE TRANSACTION 'serializable'")
    connection.execute("CREATE INDEX CONCURRENTLY by_code ON entries (code)")
    with single_node_group.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM entries WHERE code = 0")
        connection.execute("COMMIT PREPARED 'serializable'")
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("INSERT INTO entries VALUES (-1, 0); COMMIT")


@pytest.mark.parametrize("code, is_duplicate", [(2, True), (1, False)])
@pytest.mark.parametrize("added_count", [0, 20_000], ids=["watched_keys", "scan"])
def test_unique_build_checks_the_rows_of_an_earlier_writer(single_node_group, connection, code, is_duplicate,
                                                           added_count):
    with concurrent.futures.ThreadPoolExecutor() as executor, single_node_group.connect() as writer:
        writer.execute(f"BEGIN; DELETE FROM entries WHERE id = 1; INSERT INTO entries VALUES (0, {code})")
        build = executor.submit(connection.execute,
                                "CREATE UNIQUE INDEX CONCURRENTLY by_code ON entries (code)")
        wait_for_lock_waiter(writer)
        writer.execute("INSERT INTO entries SELECT id, id "
                       f"FROM generate_series(9001, 9000 + {added_count}) id; COMMIT")
    if is_duplicate:
        assert build.exception().diag.message_detail == "Key (code)=(2) is duplicated."
    else:
        build.result()
        assert_index_matches_table(connection)


def test_stale_entry_of_an_unfinished_index_refuses_no_key(single_node_group, connection):
    with (concurrent.futures.ThreadPoolExecutor() as executor, single_node_group.connect() as writer,
          single_node_group.connect() as blocker):
        blocker.execute("BEGIN; LOCK entries IN ROW EXCLUSIVE MODE")
        writer.execute("BEGIN; DELETE FROM entries WHERE id = 1;"
                       "UPDATE entries SET code = -code WHERE id IN (2, 3)")
        build = executor.submit(connection.execute,
                                "CREATE UNIQUE INDEX CONCURRENTLY by_code ON entries (code)")
        wait_for_lock_waiter(writer)
        writer.execute("COMMIT")

        writer.execute("INSERT INTO entries VALUES (-1, 1), (-2, 2);"
                       "UPDATE entries SET code = 3 WHERE id = 3")
        with pytest.raises(psycopg.errors.UniqueViolation, match=r"\(code\)=\(4\)"):
            writer.execute("INSERT INTO entries VALUES (-4, 4)")

        blocker.execute("COMMIT")
        build.result()
    assert_index_matches_table(connection)


@pytest.mark.parametrize("command", ["DROP", "REINDEX"])
def test_open_cursor_keeps_its_index_without_an_exclusive_lock(single_node_group, connection, command):
    connection.execute("CREATE UNIQUE INDEX by_code ON entries (code)")
    connection.execute(f"BEGIN; DELETE FROM entries WHERE id = 9; PREPARE TRANSACTION '{command}'")
    with (concurrent.futures.ThreadPoolExecutor() as executor, single_node_group.connect() as reader,
          single_node_group.connect() as writer):
        reader.execute("BEGIN; DECLARE scan CURSOR FOR SELECT id FROM entries WHERE code < 3 ORDER BY code")
        result = executor.submit(connection.execute, f"{command} INDEX CONCURRENTLY by_code")
        wait_for_lock_waiter(writer)
        writer.execute("BEGIN; LOCK entries IN ROW EXCLUSIVE MODE NOWAIT;"
                       "DELETE FROM entries WHERE id = 2; COMMIT")
        assert reader.execute("FETCH ALL scan").fetchall() == [(1,), (2,)]
        assert not result.done()
        reader.execute("COMMIT")
        result.result()

    connection.execute(f"COMMIT PREPARED '{command}'")
    assert query_value(connection, "SELECT count(*) FROM entries WHERE code IN (1, 2, 9)") == 1


@pytest.mark.parametrize("table", ["entries", "all_entries"])
def test_do_nothing_uses_only_the_current_entries_of_an_unfinished_index(single_node_group, connection,
                                                                         table):
    if table == "all_entries":
        connection.execute("""
            ALTER TABLE entries RESET (row_locking);
            CREATE TABLE all_entries (LIKE entries INCLUDING ALL) PARTITION BY RANGE (id);
            ALTER TABLE all_entries ATTACH PARTITION entries DEFAULT""")
    with (concurrent.futures.ThreadPoolExecutor() as executor, single_node_group.connect() as writer,
          single_node_group.connect() as blocker):
        blocker.execute("BEGIN; LOCK entries IN ROW EXCLUSIVE MODE")
        writer.execute("BEGIN; DELETE FROM entries WHERE id IN (1, 3);"
                       "UPDATE entries SET code = -2 WHERE id = 2")
        build = executor.submit(connection.execute,
                                "CREATE UNIQUE INDEX CONCURRENTLY by_code ON entries (code)")
        wait_for_lock_waiter(writer)
        writer.execute("COMMIT")

        inserted_rows = writer.execute(
            f"INSERT INTO {table} VALUES (-1, 1), (-2, 2), (3, 3), (-4, 4), (-5, 1) "
            "ON CONFLICT DO NOTHING RETURNING id").fetchall()

        blocker.execute("COMMIT")
        build.result()
    assert inserted_rows == [(-1,), (-2,), (3,)]
    assert_index_matches_table(connection)


@pytest.mark.parametrize("timing", ["IMMEDIATE", "DEFERRED"])
@pytest.mark.parametrize("begins_before_build", [False, True])
def test_deferrable_key_stays_unique_across_a_rebuild(single_node_group, connection, timing,
                                                      begins_before_build):
    connection.execute("ALTER TABLE entries ADD CONSTRAINT by_code UNIQUE (code) "
                       f"DEFERRABLE INITIALLY {timing}")
    gid = f"{timing} {begins_before_build}"
    prepare = f"BEGIN; INSERT INTO entries VALUES (0, 0); PREPARE TRANSACTION '{gid}'"
    with (concurrent.futures.ThreadPoolExecutor() as executor, single_node_group.connect() as writer,
          single_node_group.connect() as blocker):
        blocker.execute("BEGIN; LOCK entries IN ROW EXCLUSIVE MODE")
        if begins_before_build:
            writer.execute(prepare)
        build = executor.submit(connection.execute, "REINDEX INDEX CONCURRENTLY by_code")
        wait_for_lock_waiter(writer)
        if not begins_before_build:
            writer.execute(prepare)
        blocker.execute("COMMIT")
        build.result()

    try:
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("SET LOCAL lock_timeout = 50; INSERT INTO entries VALUES (-1, 0)")
    finally:
        connection.execute(f"COMMIT PREPARED '{gid}'")
    with pytest.raises(psycopg.errors.UniqueViolation, match='"by_code"'):
        connection.execute("INSERT INTO entries VALUES (-1, 0)")


@pytest.mark.parametrize("value, definition", [
    ("ARRAY[repeat('x', 70000)]", "((tags[1]))"),
    ("ARRAY(SELECT number::text FROM generate_series(1, 40000) number)",
     "USING gin (tags, tags, tags, tags)")],
    ids=["long_key", "many_entries"])
def test_prepare_gets_no_oversized_entries(connection, value, definition):
    connection.execute("ALTER TABLE entries ADD tags text[]")
    connection.execute(f"BEGIN; INSERT INTO entries VALUES (0, 0, 0, {value});"
                       f"PREPARE TRANSACTION '{definition}'")
    connection.execute("SET lock_timeout = 500")
    try:
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute(f"CREATE INDEX CONCURRENTLY ON entries {definition}")
    finally:
        connection.execute(f"COMMIT PREPARED '{definition}'")
        assert connection.execute("DELETE FROM entries WHERE id = 0").rowcount == 1


def test_added_entries_count_toward_the_memory_of_prepares(start_group):
    with start_group(node_count=1, memory_budget_mb=32).connect() as connection:
        connection.execute("CREATE TABLE notes (id serial, body text); SET lock_timeout = 500")
        insertion = "INSERT INTO notes (body) SELECT repeat('x', 10000) FROM generate_series(1, 50)"
        with pytest.raises(psycopg.errors.OutOfMemory, match="cannot prepare"):
            for gid in range(1000):
                connection.execute(f"BEGIN; {insertion}; PREPARE TRANSACTION '{gid}'")

        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("CREATE INDEX CONCURRENTLY ON notes (body)")

        for decided_gid in range(gid * 2 // 3):
            connection.execute(f"ROLLBACK PREPARED '{decided_gid}'")
        connection.execute("SET lock_timeout = '30s'")
        connection.execute("CREATE INDEX CONCURRENTLY ON notes (body)")
