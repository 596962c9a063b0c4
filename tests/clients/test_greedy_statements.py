"""A short statement cannot take unlimited memory, or ignore its timeout."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.waiting import wait_until

BUDGET_MB = 128
MEMORY_BOUND_MB = 1.25 * BUDGET_MB + 64
WIDE_COLUMNS = ", ".join(f"c{index} int" for index in range(1600))
COPIES = "SELECT " + ", ".join(f"x AS c{n}" for n in range(300)) + " FROM repeat('x', 1000000) x"


def nest_expression(template, depth, operand):
    for _ in range(depth):
        operand = template.format(operand)
    return operand


def get_peak_memory_mb(group):
    return group.nodes[0].get_memory_mb("VmHWM") - group.nodes[0].get_memory_mb("RssFile")


def wait_for_lock_waiters(connection, waiter_count):
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    wait_until(lambda: connection.execute(query).fetchall() == [(waiter_count,)], "every session waits")


@pytest.fixture(scope="module")
def small_group(start_module_group):
    group = start_module_group(node_count=1, memory_budget_mb=BUDGET_MB, max_message_size_mb=5,
                               sql_thread_count=1)
    with group.connect() as connection:
        connection.execute("CREATE DOMAIN padded AS char(10000000)")
    return group


@pytest.fixture
def connection(small_group):
    with small_group.connect() as connection:
        yield connection
    assert get_peak_memory_mb(small_group) <= MEMORY_BOUND_MB


OVERSIZED_STATEMENTS = {
    "distinct": f"SELECT count(*) FROM (SELECT DISTINCT * FROM ({COPIES}) copies) different",
    "stored_row": f"CREATE TEMP TABLE copies AS {COPIES}",
    "held_cursor": f"DECLARE copies CURSOR WITH HOLD FOR {COPIES}",
    "with_query": f"WITH copies AS MATERIALIZED ({COPIES}) SELECT count(*) FROM copies a, copies b",
    "array_literal": "SELECT cardinality('{" + ",".join("a" * 40) + "}'::padded[])",
    "array_constructor": "SELECT cardinality(ARRAY[" + ",".join(["'a'"] * 40) + "]::char(10000000)[])",
    "folded_constants": "SELECT 'x' IN (" + ",".join(f"repeat('a', {250000 - n})" for n in range(2000)) + ")",
    "results_of_one_expression": "SELECT greatest(" + ",".join(["repeat('a', n)"] * 2000)
                                 + ") = '' FROM generate_series(250000, 250000) n",
}


@pytest.mark.parametrize("name", OVERSIZED_STATEMENTS)
def test_oversized_statement_is_refused_within_the_memory_bound(connection, name):
    with pytest.raises(psycopg.errors.OutOfMemory):
        connection.execute(OVERSIZED_STATEMENTS[name])


def test_wide_table_is_created_and_its_analysis_is_bounded(connection):
    connection.execute(f"CREATE TEMP TABLE wide ({WIDE_COLUMNS}); CREATE TEMP TABLE wide_copy (LIKE wide)")
    with pytest.raises(psycopg.errors.OutOfMemory):
        connection.execute(" UNION ALL ".join(["TABLE wide"] * 900))


def test_nested_range_tests_are_printed_within_the_memory_bound(connection):
    condition = nest_expression("({} BETWEEN false AND true)", 24, "flag")
    connection.execute(f"CREATE TEMP TABLE flags (flag boolean CHECK {condition})")
    [(definition,)] = connection.execute("SELECT pg_get_constraintdef(oid) FROM pg_constraint").fetchall()
    connection.execute(f"ALTER TABLE flags ADD {definition}")


SLOW_STATEMENTS = {
    "any_element": "SELECT repeat('a', 20000) ~ ANY (array_fill('[b-c]'::text, ARRAY[1000000]))",
    "array_remove": "SELECT array_remove(array_fill(1.0, ARRAY[1000000]), 1 + 1e-16000)",
    "array_position": "SELECT array_position(array_fill(1.0, ARRAY[1000000]), 1 + 1e-16000)",
}


@pytest.mark.parametrize("name", SLOW_STATEMENTS)
def test_loop_over_array_elements_ends_at_the_timeout(connection, name):
    connection.execute("SET statement_timeout = '200ms'")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(SLOW_STATEMENTS[name])


@pytest.mark.parametrize("text", ["/*" * 15_000 + "*/" * 15_000, "/**/" * 30_000, "+-" * 30_000],
                         ids=["nested_comments", "adjacent_comments", "signs"])
def test_quadratic_lookahead_is_refused_outside_strings(connection, text):
    with pytest.raises(psycopg.errors.StatementTooComplex, match="lookahead"):
        connection.execute(f"SELECT {text} 1")
    with pytest.raises(psycopg.errors.StatementTooComplex, match="lookahead"):
        connection.execute(f"DO $$ BEGIN PERFORM {text} 1; END $$")
    assert connection.execute(f"SELECT /*{'*' * 70_000}*/ '{text}' --{text}").fetchall() == [(text,)]


def test_query_releases_the_catalog_versions_of_its_function(start_group):
    group = start_group(node_count=1, sql_thread_count=1, memory_budget_mb=1024)
    with group.connect() as connection:
        connection.execute("""
            DO $$ BEGIN FOR n IN 1..1500 LOOP
                EXECUTE format('CREATE TABLE t%s (id int)', n); END LOOP; END $$;
            CREATE FUNCTION use_scratch_table() RETURNS int LANGUAGE plpgsql AS $$
            BEGIN CREATE TEMP TABLE scratch (id int); INSERT INTO scratch VALUES (1);
            DROP TABLE scratch; RETURN 1; END $$""")
        initial_peak_mb = get_peak_memory_mb(group)
        rows = connection.execute("SELECT sum(use_scratch_table()) FROM generate_series(1, 250)").fetchall()
        assert rows == [(250,)]
        assert get_peak_memory_mb(group) - initial_peak_mb < 80


def test_ddl_releases_the_plans_of_a_function(start_group):
    group = start_group(node_count=1, sql_thread_count=1, memory_budget_mb=1024)
    with group.connect() as connection:
        connection.execute(f"""
            CREATE TABLE wide ({WIDE_COLUMNS});
            CREATE FUNCTION read_wide() RETURNS void LANGUAGE plpgsql AS $$
            BEGIN {"PERFORM * FROM wide;" * 20} END $$;
            CREATE FUNCTION do_nothing() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'""")
        peaks_mb = []
        for number in range(8):
            connection.execute(f"CREATE TABLE t{number} (id int)")
            connection.execute("SELECT read_wide()")
            peaks_mb.append(get_peak_memory_mb(group))
        # The plans of one schema version take about 22 MB.
        assert peaks_mb[-1] - peaks_mb[3] < 30, peaks_mb
        connection.execute("SELECT do_nothing() FROM generate_series(1, 600)")
        wait_until(lambda: group.nodes[0].get_memory_mb("RssAnon") < peaks_mb[0] + 10,
                   "only the plans of the current schema version remain")


def test_waiting_sessions_release_their_deep_stacks(start_group):
    session_count = 400
    group = start_group(node_count=1, sql_thread_count=1, memory_budget_mb=BUDGET_MB)
    with contextlib.ExitStack() as stack:
        waiters = [stack.enter_context(contextlib.closing(group.connect())) for _ in range(session_count)]
        holder = stack.enter_context(group.connect())
        holder.execute("SELECT pg_advisory_lock(1)")
        for number, waiter in enumerate(waiters):
            waiter.pgconn.send_query(f"SELECT {'+'.join('n' * 90)} AS sum_{number} FROM abs(1) n; "
                                     "SELECT pg_advisory_xact_lock_shared(1)".encode())
        wait_for_lock_waiters(holder, session_count)
        mappings = Path(f"/proc/{group.nodes[0].get_pid()}/smaps").read_text()
        stack_sizes_kb = re.findall(r"^Size: +1984 kB\n(?:.*\n){2}Rss: +(\d+)", mappings, re.MULTILINE)
        assert len(stack_sizes_kb) >= session_count
        assert sum(map(int, stack_sizes_kb)) < 40 * session_count + BUDGET_MB * 1024 / 16


def test_temporary_objects_are_limited_to_a_sixteenth_of_the_budget(connection):
    statement = "CREATE TEMP TABLE noted_{0} (id int); COMMENT ON TABLE noted_{0} IS '{1}'"
    for number in range(4):
        connection.execute(statement.format(number, "x" * 2_000_000))
    with pytest.raises(psycopg.errors.OutOfMemory, match="catalog"):
        connection.execute(statement.format(8, "x" * 2_000_000))
    connection.execute("ALTER TABLE noted_0 ADD amount int; CREATE ROLE auditor")
    connection.execute("DROP TABLE noted_0; " + statement.format(8, "x" * 2_000_000))


def test_index_build_with_long_keys_keeps_few_of_them_in_memory(start_group):
    group = start_group(node_count=1, sql_thread_count=1, memory_budget_mb=BUDGET_MB, max_message_size_mb=5)
    with group.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE events AS SELECT generate_series(1, 30000) AS id")
        connection.execute("CREATE INDEX ON events (lpad(id::text, 16000, '0'))")
        assert get_peak_memory_mb(group) <= BUDGET_MB
        connection.execute("ROLLBACK")


def test_activity_view_does_not_copy_blockers(start_group):
    waiter_count = 200
    group = start_group(node_count=1, sql_thread_count=1, memory_budget_mb=1024)
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(group.connect())
        connection.execute("""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0))
                              WITH (row_locking = 'escrow'); INSERT INTO accounts VALUES (1, 0)""")
        sessions = [stack.enter_context(contextlib.closing(group.connect())) for _ in range(waiter_count)]

        def prepare_credits(index):
            for number in range(5 * index, 5 * index + 5):
                sessions[index].execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1; "
                                        f"PREPARE TRANSACTION '{number:0190}'")

        with ThreadPoolExecutor(20) as executor:
            list(executor.map(prepare_credits, range(waiter_count)))
        for session in sessions:
            session.pgconn.send_query(b"UPDATE accounts SET balance = balance - 1 WHERE id = 1")
        initial_peak_mb = get_peak_memory_mb(group)
        wait_for_lock_waiters(connection, waiter_count)
        assert get_peak_memory_mb(group) - initial_peak_mb < 50
