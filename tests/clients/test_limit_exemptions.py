"""Memory limits and interrupt checks do not refuse stored data or ordinary statements."""

import psycopg
import pytest

COMMENT_TEMPLATE = "CREATE TABLE {0} (id int); COMMENT ON TABLE {0} IS '{1}'"


@pytest.fixture(scope="module")
def small_group(start_module_group):
    return start_module_group(node_count=1, memory_budget_mb=128, max_message_size_mb=5, sql_thread_count=1)


@pytest.fixture
def connection(small_group):
    with small_group.connect() as connection:
        yield connection


def test_row_above_half_of_the_large_value_limit_is_stored_and_updated(connection):
    connection.execute("""
        CREATE TEMP TABLE documents (id int PRIMARY KEY, version int, body text);
        INSERT INTO documents VALUES (1, 1, repeat('x', 12000000))""")
    assert connection.execute("UPDATE documents SET version = 2").rowcount == 1
    [(version, body)] = connection.execute("SELECT version, body FROM documents ORDER BY version").fetchall()
    assert (version, len(body)) == (2, 12_000_000)


@pytest.mark.parametrize("prefix", ["", "CREATE TEMP TABLE results AS"], ids=["query", "ddl"])
def test_caught_cancellation_is_not_raised_again(connection, prefix):
    connection.execute("""
        CREATE TEMP TABLE canceled_jobs (id int);
        CREATE FUNCTION pg_temp.report_start() RETURNS numeric LANGUAGE plpgsql AS
            $$ BEGIN RAISE NOTICE 'started'; RETURN 1 + 1e-16000; END $$;
        CREATE FUNCTION pg_temp.run_job() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN RETURN array_position(array_fill(1.0, ARRAY[1000000]), pg_temp.report_start());
        EXCEPTION WHEN query_canceled THEN INSERT INTO canceled_jobs VALUES (1); RETURN 0; END $$""")
    connection.add_notice_handler(lambda _: connection.cancel())
    connection.execute(f"{prefix} SELECT pg_temp.run_job()")
    assert connection.execute("TABLE canceled_jobs").fetchall() == [(1,)]


def test_caught_timeout_is_not_raised_again(connection):
    connection.execute("""
        CREATE FUNCTION pg_temp.run_job() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_sleep(60); RETURN 0;
        EXCEPTION WHEN query_canceled THEN RETURN (SELECT count(*) FROM generate_series(1, 2000)); END $$""")
    connection.execute("""SET statement_timeout = '2s';
        CREATE TEMP TABLE results AS SELECT generate_series(1, pg_temp.run_job()); RESET statement_timeout""")
    assert connection.execute("SELECT count(*) FROM results").fetchall() == [(2000,)]


def test_handler_keeps_unexpired_timeout(connection):
    with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
        connection.execute("""SET statement_timeout = '200ms';
            DO $$ BEGIN RAISE query_canceled;
            EXCEPTION WHEN query_canceled THEN PERFORM pg_sleep(10); END $$""")


def test_catalog_limit_separates_temporary_objects_and_exempts_superusers(start_group):
    with start_group(node_count=1, memory_budget_mb=128).connect() as connection:
        def create_table(name, size_bytes):
            connection.execute(COMMENT_TEMPLATE.format(name, "x" * size_bytes))

        connection.execute("CREATE ROLE migrator; GRANT CREATE ON SCHEMA public TO migrator")
        connection.execute("SET ROLE migrator")
        for index in range(8):
            create_table(f"pg_temp.large_{index}", 1_040_000)
        with pytest.raises(psycopg.errors.OutOfMemory, match="catalog"):
            for index in range(100):
                create_table(f"pg_temp.small_{index}", 3000)
        create_table("accounts", 50_000)
        for index in range(16):
            create_table(f"permanent_{index}", 1_040_000)
        with pytest.raises(psycopg.errors.OutOfMemory, match="catalog"):
            create_table("restored", 200_000)
        connection.execute("RESET ROLE")
        create_table("restored", 200_000)
        connection.execute("SET ROLE migrator")
        create_table("small", 100)
        connection.execute("DISCARD TEMP")
        create_table("pg_temp.small", 50_000)


def test_first_hour_of_year_in_permanent_daylight_saving_zone_keeps_its_result(connection):
    rows = connection.execute("""
        SELECT (local_time AT TIME ZONE 'EST5EDT,0/0,J365/25' AT TIME ZONE 'UTC')::time::text
        FROM generate_series(timestamp '2023-12-31 23:30', '2024-01-01 01:30', '1 hour') local_time
        """).fetchall()
    assert rows == [("03:30:00",), ("05:30:00",), ("05:30:00",)]
