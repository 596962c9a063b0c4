"""The pg_stat_progress views show another connection's index build or COPY while it waits."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.replica_group import query_value
from support.waiting import wait_until


def wait_for_rows(connection, query, expected_rows):
    wait_until(lambda: connection.execute(query).fetchall() == expected_rows,
               f"{query} returns {expected_rows}")


@pytest.mark.parametrize("statement, command", [
    ("CREATE INDEX ON items (wait_at_row(id))", "CREATE INDEX"),
    ("CREATE INDEX CONCURRENTLY ON items (wait_at_row(id))", "CREATE INDEX CONCURRENTLY"),
    ("REINDEX TABLE items", "REINDEX"), ("REINDEX TABLE CONCURRENTLY items", "REINDEX CONCURRENTLY")])
def test_index_build_reports_its_scan(start_group, statement, command):
    group = start_group(1)
    with ThreadPoolExecutor(1) as executor, group.connect() as builder, group.connect() as observer:
        observer.execute("""CREATE TABLE items AS SELECT generate_series(1, 1000) id; CREATE ROLE stranger;
            CREATE FUNCTION wait_at_row(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
                IF id = 701 THEN PERFORM pg_advisory_xact_lock(1); END IF; RETURN id; END $$""")
        if "REINDEX" in statement:
            observer.execute("CREATE INDEX ON items (wait_at_row(id))")
        observer.execute("SELECT pg_advisory_lock(1)")
        process_id = query_value(builder, "SELECT pg_backend_pid()")
        build = executor.submit(builder.execute, statement)
        query = """SELECT pid, relid::regclass::text, command, phase, tuples_done, tuples_total BETWEEN 701
            AND 2000
            FROM pg_stat_progress_create_index"""
        try:
            wait_for_rows(observer, query,
                          [(process_id, "items", command, "building index: scanning table", 700, True)])
            observer.execute("SET ROLE stranger")
            assert observer.execute(query).fetchall() == [(process_id, *[None] * 5)]
        finally:
            observer.execute("SELECT pg_advisory_unlock(1)")
        build.result()
        assert observer.execute(query).fetchall() == []


def test_copy_reports_its_rows(start_group):
    group = start_group(1)
    query = """SELECT relid::regclass::text, command, type, bytes_processed, tuples_processed
        FROM pg_stat_progress_copy"""
    with group.connect() as loader, group.connect() as observer:
        loader.execute("CREATE TABLE items (note text)")
        with loader.cursor().copy("COPY items FROM STDIN") as copy:
            copy.write(b"a\nbc\n")
            loader.pgconn.flush()
            wait_for_rows(observer, query, [("items", "COPY FROM", "PIPE", 5, 2)])
        assert observer.execute(query).fetchall() == []
        loader.execute("INSERT INTO items SELECT repeat('x', 100000) FROM generate_series(1, 400)")
        with loader.cursor().copy("COPY items TO STDOUT") as copy:
            wait_for_rows(observer, f"SELECT relid, command, tuples_processed > 1 FROM ({query}) q",
                          [("items", "COPY TO", True)])
            assert sum(1 for _ in copy) == 402
