"""Foreign key checks and serializable reads stay correct when rows move, and when partitions appear."""

import concurrent.futures
import contextlib
import uuid

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until

BEGIN_SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE"
TRANSFERS = """
CREATE TABLE transfers (day int, amount int) PARTITION BY RANGE (day);
CREATE TABLE transfers_1 PARTITION OF transfers FOR VALUES FROM (1) TO (2);
CREATE TABLE loaded (day int, amount int); INSERT INTO loaded VALUES (2, 0);
"""
ATTACH = "ALTER TABLE transfers ATTACH PARTITION loaded FOR VALUES FROM (2) TO (3)"
READ_TOTAL = "SELECT sum(amount) FROM transfers"
# By name: a READ COMMITTED transaction, and the writes of the serializable transaction that follows it.
NEW_PARTITION_WRITES = {
    "created": ("CREATE TABLE rest PARTITION OF transfers DEFAULT", "INSERT INTO rest VALUES (2, 100)"),
    "attached": (ATTACH, "UPDATE transfers SET amount = 100 WHERE day = 2"),
    "attached_by_writer": ("SELECT", f"INSERT INTO loaded VALUES (2, 100); {ATTACH}"),
}
POSTINGS = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0);
CREATE TABLE postings (id int PRIMARY KEY, account int {} REFERENCES accounts);
INSERT INTO postings VALUES (1, 1);
CREATE TABLE notes (id int);
"""
# By name: a statement whose check is rolled back, and a write that changes the result of that check.
PROBES = {
    "child": ("DELETE FROM accounts WHERE id = 1", "DELETE FROM postings"),
    "no_child": ("DELETE FROM accounts WHERE id = 2", "INSERT INTO postings VALUES (2, 2)"),
    "parent": ("INSERT INTO postings VALUES (2, 2)", "DELETE FROM accounts WHERE id = 2"),
    "no_duplicate": ("INSERT INTO accounts VALUES (3, 0)", "INSERT INTO accounts VALUES (3, 0)"),
}


@pytest.fixture
def sessions(single_node_group):
    """Two connections in a new schema."""
    schema = f"test_{uuid.uuid4().hex}"
    with single_node_group.connect() as first, single_node_group.connect() as second:
        first.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        second.execute(f"SET search_path = {schema}")
        yield first, second


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("name", NEW_PARTITION_WRITES)
def test_scan_conflicts_with_write_in_later_partition(sessions, name, is_prepared):
    first, second = sessions
    definition, writes = NEW_PARTITION_WRITES[name]
    first.execute(TRANSFERS)
    first.execute(f"{BEGIN_SERIALIZABLE}; {READ_TOTAL}; INSERT INTO transfers VALUES (1, 100)")
    with contextlib.ExitStack() as stack:
        if is_prepared:
            first.execute(f"PREPARE TRANSACTION '{name}'")
            stack.callback(first.execute, f"COMMIT PREPARED '{name}'")
        second.execute(definition)
        with pytest.raises(psycopg.errors.SerializationFailure):
            second.execute(f"{BEGIN_SERIALIZABLE}; {READ_TOTAL}; {writes}; COMMIT")
            first.execute("COMMIT")


def test_scan_ignores_empty_and_pruned_partitions(sessions):
    first, second = sessions
    first.execute(f"{TRANSFERS}; {ATTACH}")
    first.execute(f"{BEGIN_SERIALIZABLE}; {READ_TOTAL} WHERE day >= 2; INSERT INTO transfers VALUES (2, 1)")
    second.execute("CREATE TABLE transfers_3 PARTITION OF transfers FOR VALUES FROM (3) TO (4)")
    second.execute(f"{BEGIN_SERIALIZABLE}; INSERT INTO transfers VALUES (1, 1); COMMIT")
    first.execute("COMMIT")
    assert query_value(first, READ_TOTAL) == 2


@pytest.mark.parametrize("constraint", ["", "UNIQUE"])
@pytest.mark.parametrize("name", PROBES)
def test_rolled_back_check_is_serializable_read(sessions, name, constraint):
    first, second = sessions
    probe, write = PROBES[name]
    first.execute(POSTINGS.format(constraint))
    first.execute(f"{BEGIN_SERIALIZABLE}; SAVEPOINT probe")
    with contextlib.suppress(psycopg.errors.ForeignKeyViolation):
        first.execute(probe)
    first.execute("ROLLBACK TO probe; INSERT INTO notes VALUES (1)")
    second.execute(f"{BEGIN_SERIALIZABLE}; SELECT count(*) FROM notes; {write}; COMMIT")
    with pytest.raises(psycopg.errors.SerializationFailure):
        first.execute("COMMIT")


def test_retained_check_ignores_update_of_parent(sessions):
    first, second = sessions
    first.execute(POSTINGS.format(""))
    first.execute(f"{BEGIN_SERIALIZABLE}; SAVEPOINT a; INSERT INTO postings VALUES (2, 2)")
    first.execute("SAVEPOINT b; ROLLBACK TO b")
    second.execute(f"{BEGIN_SERIALIZABLE}; UPDATE accounts SET balance = 1 WHERE id = 2; COMMIT")
    first.execute("COMMIT")
    assert query_value(first, "SELECT count(*) FROM postings") == 2


@pytest.mark.parametrize("options", ["", "DEFERRABLE INITIALLY DEFERRED"])
def test_validation_finds_orphan_that_moves(sessions, options):
    first, second = sessions
    first.execute(f"""
        CREATE TABLE accounts (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE all_accounts PARTITION OF accounts DEFAULT;
        CREATE TABLE postings (id int PRIMARY KEY, account int); INSERT INTO postings VALUES (1, 1);
        ALTER TABLE postings ADD CONSTRAINT k FOREIGN KEY (account) REFERENCES accounts {options}
          NOT VALID""")
    first.execute("BEGIN; LOCK TABLE all_accounts")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        validation = executor.submit(second.execute, "ALTER TABLE postings VALIDATE CONSTRAINT k")
        wait_until(lambda: query_value(first, "SELECT bool_or(NOT granted) FROM pg_locks"), "VALIDATE waits")
        first.execute("UPDATE postings SET id = 2; COMMIT")
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            validation.result()


def test_deletion_fails_without_entry_of_unique_index(sessions):
    first, _ = sessions
    first.execute("""
        SET test.key_offset = 0;
        CREATE FUNCTION add_offset(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS $$ BEGIN RETURN n + current_setting('test.key_offset')::int; END $$;
        CREATE TABLE cards (number int); CREATE UNIQUE INDEX ON cards (add_offset(number));
        INSERT INTO cards VALUES (1), (2)""")
    first.execute("SET test.key_offset = 1")
    for number in [1, 2]:  # The first finds the entry of another row, and the second none.
        with pytest.raises(psycopg.errors.IndexCorrupted):
            first.execute(f"DELETE FROM cards WHERE number = {number}")
    first.execute("REINDEX TABLE cards")
    assert first.execute("DELETE FROM cards").rowcount == 2


def test_reserved_row_has_growth_limit(sessions):
    first, second = sessions
    first.execute("""CREATE TABLE accounts (id int PRIMARY KEY, n int, a text, b text, c text, d text)
                       WITH (row_locking = 'escrow');
                     INSERT INTO accounts VALUES (1, 0)""")
    update = "UPDATE accounts SET n = n + 1, {} = repeat('x', {}) WHERE id = 1"
    second.execute("SET lock_timeout = '10ms'")
    # The limit starts again when the row has no holder, whatever its size.
    for size_bytes in [1000, 1001]:
        first.execute("BEGIN; UPDATE accounts SET n = n + 1 WHERE id = 1")
        for column in "abc":
            second.execute(update.format(column, size_bytes))
        with pytest.raises(psycopg.errors.LockNotAvailable):
            second.execute(update.format("d", size_bytes))
        first.execute("COMMIT")
        second.execute(update.format("d", size_bytes))


@pytest.mark.parametrize("mode", ["exclusive", "escrow"])
def test_update_with_false_filter_hides_no_row(sessions, mode):
    first, second = sessions
    first.execute(f"""
        CREATE TABLE jobs (id int PRIMARY KEY, n int, state int) WITH (row_locking = '{mode}');
        INSERT INTO jobs VALUES (1, 0, 0);
        CREATE FUNCTION reject_slowly(state int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_sleep(0.3); RETURN false; END'""")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        update = executor.submit(second.execute,
                                 "UPDATE jobs SET n = n + 1 WHERE id = 1 AND reject_slowly(state)")
        is_sleeping = "SELECT bool_or(wait_event = 'PgSleep') FROM pg_stat_activity"
        wait_until(lambda: update.done() or query_value(first, is_sleeping), "the filter runs")
        assert first.execute("SELECT id FROM jobs FOR UPDATE SKIP LOCKED").fetchall() == [(1,)]
        assert update.result().rowcount == 0


def test_cascade_follows_changes_in_partitioned_child(sessions):
    first, second = sessions
    first.execute("""
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
        CREATE TABLE postings (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE)
          PARTITION BY RANGE (id);
        CREATE TABLE postings_0 PARTITION OF postings FOR VALUES FROM (0) TO (10);
        CREATE TABLE postings_1 PARTITION OF postings FOR VALUES FROM (10) TO (20);
        CREATE INDEX ON postings (account);
        INSERT INTO postings SELECT unnest(ARRAY[1, 2, 3, 11, 12, 13]), 1""")
    first.execute("""BEGIN; UPDATE postings SET account = 2 WHERE id IN (1, 2, 12);
                     UPDATE postings SET id = id + 1 WHERE id IN (3, 13)""")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        deletion = executor.submit(second.execute, "DELETE FROM accounts WHERE id = 1")
        wait_until(lambda: query_value(first, "SELECT bool_or(NOT granted) FROM pg_locks"), "DELETE waits")
        first.execute("COMMIT")
        deletion.result()
    assert first.execute("SELECT * FROM postings ORDER BY id").fetchall() == [(1, 2), (2, 2), (12, 2)]


def test_wait_for_filter_ends_at_lock_timeout(sessions):
    first, second = sessions
    first.execute("""
        CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs VALUES (1, 0);
        CREATE FUNCTION reject_slowly(state int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_sleep(60); RETURN false; END';
        SET lock_timeout = '10ms'""")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(second.execute, "DELETE FROM jobs WHERE id = 1 AND reject_slowly(state)")
        is_sleeping = "SELECT bool_or(wait_event = 'PgSleep') FROM pg_stat_activity"
        wait_until(lambda: query_value(first, is_sleeping), "the filter runs")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            first.execute("SELECT id FROM jobs FOR UPDATE NOWAIT")
        second.cancel()


@pytest.mark.parametrize("rewrites_table", [False, True])
def test_stable_argument_of_execute_reads_initial_snapshot(sessions, rewrites_table):
    first, second = sessions
    second.execute("""
        CREATE TABLE fees (amount int, other int); INSERT INTO fees VALUES (1);
        CREATE FUNCTION get_fee() RETURNS int STABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN (SELECT amount FROM fees); END';
        CREATE FUNCTION get_one() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        PREPARE select_value(int) AS SELECT $1 FROM fees""")
    change = "ALTER TABLE fees ALTER other TYPE text" if rewrites_table else "UPDATE fees SET amount = 2"
    argument = "get_one()" if rewrites_table else "length(pg_advisory_xact_lock(1)::text) + get_fee()"
    first.execute(f"BEGIN; SELECT pg_advisory_xact_lock(1); {change}")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(second.execute, f"EXECUTE select_value({argument})")
        wait_until(lambda: query_value(first, "SELECT bool_or(NOT granted) FROM pg_locks"), "EXECUTE waits")
        first.execute("COMMIT")
        if rewrites_table:  # The snapshot lacks the rewritten rows, so the table must not seem empty.
            assert isinstance(result.exception(), psycopg.errors.SerializationFailure)
        else:
            assert result.result().fetchall() == [(1,)]
