"""No client takes a node past its memory budget."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.benchmark_process import BenchmarkProcess
from support.http_endpoints import fetch_metrics
from support.replica_group import query_value
from support.waiting import wait_until

BUDGET_MB = 128
LIMIT_MB = 1.25 * BUDGET_MB + 64
SCHEMA = """
    CREATE TABLE postings (batch int, id int, amount bigint, PRIMARY KEY (batch, id));
    CREATE TABLE balances (id int PRIMARY KEY, amount bigint NOT NULL) WITH (row_locking = 'escrow');
    INSERT INTO balances SELECT generate_series(1, 15000), 0;
    CREATE FUNCTION recurse(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        IF depth > 0 THEN RETURN recurse(depth - 1); END IF;
        PERFORM pg_sleep(5);
        RETURN 0;
    END $$"""
INSERT_BATCH = "INSERT INTO postings SELECT {}, i, i FROM generate_series(1, {}) i"
SUM_TERMS = ", ".join(["amount + 1"] * 500)


def describe_load(name, session_count, statement_count, make_statement, first_statement="BEGIN",
                  is_long=True):
    """`make_statement` takes a number that differs for each statement of each session."""
    return pytest.param(session_count, statement_count, make_statement, first_statement, id=name,
                        marks=[pytest.mark.long] if is_long else [])


LOADS = [
    describe_load("open_transactions", 60, 1, lambda number: INSERT_BATCH.format(number, 15_000),
                  is_long=False),
    describe_load("prepared_statements", 4, 1000,
                  lambda number: f"PREPARE s{number} AS SELECT {SUM_TERMS} FROM postings", "", is_long=False),
    describe_load("commits", 60, 1, lambda number: INSERT_BATCH.format(number, 30_000), ""),
    describe_load("reservations", 40, 1, lambda _: """DO $$ BEGIN FOR i IN 1..15000 LOOP
        UPDATE balances SET amount = amount + 1 WHERE id = i; END LOOP; END $$"""),
    describe_load("cursors", 4, 2000, lambda number: f"""DECLARE c{number} CURSOR FOR
        SELECT repeat('x', 1000 + i) FROM generate_series(1, 100) i ORDER BY 1; MOVE c{number}"""),
    describe_load("held_cursors", 4, 2000, lambda number: f"""DECLARE c{number} CURSOR WITH HOLD FOR
        SELECT repeat('x', 1000) FROM generate_series(1, 100)""", ""),
    describe_load("savepoints", 4, 1000, lambda _: "SAVEPOINT s;" * 900),
    describe_load("advisory_locks", 4, 2000,
                  lambda number: f"SELECT pg_advisory_lock({number}, i) FROM generate_series(1, 80) i", ""),
    describe_load("settings", 400, 1, lambda _: """
        SELECT count(set_config('a.b' || i, repeat('x', 8000), false)) FROM generate_series(1, 100) i""", ""),
    describe_load("routine_variables", 20, 1, lambda _: "DO $$ DECLARE " + "".join(
        f"v{index} text := repeat('x', 200000);" for index in range(200)
    ) + "BEGIN PERFORM pg_sleep(3); END $$"),
    describe_load("deep_stacks", 600, 1, lambda _: "SELECT recurse(150)"),
]


@contextlib.contextmanager
def assert_memory_within_limit(node):
    sizes_mb = []
    stop_event = threading.Event()

    def sample_memory():
        while not stop_event.wait(0.01):
            sizes_mb.append(node.get_memory_mb("RssAnon"))

    with ThreadPoolExecutor(1) as executor:
        sampler = executor.submit(sample_memory)
        try:
            yield
        finally:
            stop_event.set()
        sampler.result()
    refusal_count = fetch_metrics(node).get("tallydb_memory_refusals_total")
    print(f"peak_mb={max(sizes_mb)}, refusal_count={refusal_count}")
    assert max(sizes_mb) <= LIMIT_MB


@pytest.fixture
def small_group(start_group):
    group = start_group(node_count=1, memory_budget_mb=BUDGET_MB, max_message_size_mb=4, sql_thread_count=4)
    with group.connect() as connection:
        connection.execute(SCHEMA)
    return group


@pytest.mark.parametrize("session_count, statement_count, make_statement, first_statement", LOADS)
def test_memory_stays_bounded_beside_transfers(small_group, session_count, statement_count, make_statement,
                                               first_statement):
    node = small_group.nodes[0]

    def run_until_refused(session_index, connection):
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            connection.execute(first_statement)
            for index in range(statement_count):
                connection.execute(make_statement(session_index * statement_count + index), prepare=False)

    with BenchmarkProcess(small_group, accounts=1000, connections=4, threads=1, rate=200) as benchmark:
        benchmark.wait_for_commits()
        with assert_memory_within_limit(node), contextlib.ExitStack() as stack:
            connections = [stack.enter_context(contextlib.closing(small_group.connect()))
                           for _ in range(session_count)]
            with ThreadPoolExecutor(session_count) as executor:
                list(executor.map(run_until_refused, range(session_count), connections))
            with small_group.connect() as connection:
                cursor = connection.execute("SELECT count(*) FROM balances", prepare=True)
                assert cursor.fetchall() == [(15000,)]
            benchmark.wait_for_commits()
        assert benchmark.finish()["retry_count"] == 0
    wait_until(lambda: fetch_metrics(node)["tallydb_cache_capacity_percent"] == 100, "the caches grow again")


def test_row_near_the_message_size_is_usable_with_any_budget(start_group):
    with start_group(node_count=1, memory_budget_mb=BUDGET_MB).connect() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, version int, body text)")
        connection.execute("INSERT INTO documents VALUES (1, 1, repeat('x', 100000000)), (2, 1, '')")
        connection.execute("UPDATE documents SET version = 2 WHERE id = 1")
        rows = connection.execute("SELECT version, octet_length(body) FROM documents ORDER BY id").fetchall()
        assert rows == [(2, 100_000_000), (1, 0)]


def test_accepted_prepares_are_restored_and_decided_within_the_budget(small_group):
    def prepare_batch(connection, batch, row_count=10_000):
        connection.execute(f"BEGIN; {INSERT_BATCH.format(batch, row_count)}; PREPARE TRANSACTION '{batch}'")

    node = small_group.nodes[0]
    with assert_memory_within_limit(node), small_group.connect() as connection:
        with pytest.raises(psycopg.errors.OutOfMemory, match="prepared transactions"):
            for large_count in range(100):
                prepare_batch(connection, large_count)
    node.kill()
    small_group.start()
    with assert_memory_within_limit(node), small_group.connect() as connection:
        with pytest.raises(psycopg.errors.OutOfMemory, match="prepared transactions"):
            prepare_batch(connection, large_count)
        prepare_batch(connection, large_count, row_count=3)
        for batch in range(large_count + 1):
            connection.execute(f"COMMIT PREPARED '{batch}'")
        assert query_value(connection, "SELECT count(*) FROM postings") == large_count * 10_000 + 3
        for batch in range(large_count):
            prepare_batch(connection, -1 - batch)


def test_plans_of_short_statements_stay_within_the_memory_budget(start_group):
    thread_count = 8
    group = start_group(node_count=1, memory_budget_mb=BUDGET_MB, sql_thread_count=thread_count)
    with contextlib.ExitStack() as resources:
        connections = [resources.enter_context(group.connect()) for _ in range(thread_count)]
        connections[0].execute(f"""CREATE TABLE accounts (id int PRIMARY KEY);
            CREATE TABLE entries (id int PRIMARY KEY, account_id int {"REFERENCES accounts " * 8})""")
        initial_mb = group.nodes[0].get_memory_mb("RssAnon")
        for connection in connections:
            for index in range(1000):
                connection.execute(f"UPDATE entries e{index} SET account_id = 1 WHERE id = 0")
        assert group.nodes[0].get_memory_mb("RssAnon") - initial_mb < BUDGET_MB / 2
