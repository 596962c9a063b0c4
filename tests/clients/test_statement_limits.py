"""Statements near a limit of nesting or memory run, and those past it are refused."""

import contextlib

import psycopg
import pytest

from support.http_endpoints import fetch_metrics
from support.waiting import wait_until


def chain_with_queries(count, join_count):
    joins = "".join(f" JOIN (VALUES (1)) v{index}(a) USING (a)" for index in range(join_count))
    queries = "".join(f", w{index + 1} AS (SELECT a FROM w{index}{joins})" for index in range(count))
    return f"WITH w0(a) AS (SELECT 1){queries} SELECT a FROM w{count}"


ACCEPTED_STATEMENTS = {
    "operators": "SELECT a" + " * a" * 950 + " FROM (VALUES (1)) t(a)",
    "subqueries": "SELECT " + "(SELECT " * 450 + "1" + ")" * 450,
    "calls": "SELECT " + "abs(" * 950 + "a" + ")" * 950 + " FROM (VALUES (1)) t(a)",
    "unions": "SELECT max(a) FROM (SELECT 1 AS a" + " UNION ALL SELECT 1" * 900 + ") t",
    "with_queries": chain_with_queries(490, join_count=0),
    "joined_with_queries": chain_with_queries(60, join_count=20),
}
REFUSED_STATEMENTS = {
    "operators": "SELECT 1" + " + 1" * 100_000,
    "subqueries": "SELECT " + "(SELECT " * 3000 + "1" + ")" * 3000,
    "joined_with_queries": chain_with_queries(400, join_count=20),
    "shared_operands": "SELECT " + "(" * 60 + "true" + ", 1) < (true, 2)" * 60,
}


@pytest.mark.parametrize("name", ACCEPTED_STATEMENTS)
def test_deep_statement_runs(single_node_group, name):
    with single_node_group.connect() as connection:
        assert connection.execute(ACCEPTED_STATEMENTS[name]).fetchall() == [(1,)]
        assert connection.execute("EXPLAIN " + ACCEPTED_STATEMENTS[name]).rowcount > 0


@pytest.mark.parametrize("name", REFUSED_STATEMENTS)
def test_too_deep_statement_is_refused(single_node_group, name):
    with single_node_group.connect() as connection:
        with pytest.raises(psycopg.errors.StatementTooComplex):
            connection.execute(REFUSED_STATEMENTS[name])
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_depth_that_analysis_adds_is_limited(start_group):
    with start_group(node_count=1).connect() as connection:
        connection.execute(f"CREATE TABLE wide ({', '.join(f'c{index} int' for index in range(400))})")
        joins = " ".join(f"NATURAL FULL JOIN wide w{index}" for index in range(60))
        connection.execute("CREATE TABLE v0 AS SELECT 1 AS id, 0 AS x")
        for index in range(60):
            connection.execute(f"CREATE VIEW v{index + 1} AS SELECT id, {'abs(' * 200}x{')' * 200} AS x "
                               f"FROM v{index}")
        for statement in ["UPDATE v60 SET id = 2 WHERE x = 0", f"SELECT 1 FROM wide {joins}"]:
            with pytest.raises(psycopg.errors.StatementTooComplex):
                connection.execute(statement)
        for index in range(5, 22):
            with contextlib.suppress(psycopg.errors.StatementTooComplex):
                connection.execute(f"EXPLAIN ANALYZE UPDATE v{index} SET id = 2 WHERE x = 0")
        for statement in ["SELECT id FROM v60 WHERE x = 0", "UPDATE v4 SET id = 2 WHERE x = 0"]:
            assert connection.execute(statement).rowcount == 1
            assert connection.execute("EXPLAIN " + statement).rowcount > 0


@pytest.mark.parametrize("clause", ["ORDER BY id", "GROUP BY " + ", ".join(map(str, range(1, 1102)))],
                         ids=["sort", "group"])
def test_intermediate_row_above_one_gibibyte_is_refused(start_group, clause):
    copies = ", ".join(f"payload AS c{index}" for index in range(1100))
    sizes = ", ".join(f"octet_length(c{index})" for index in range(1100))
    # With a lower setting, the limit of all large values would refuse the key first.
    with start_group(node_count=1, max_message_size_mb=512).connect() as connection:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="intermediate row"):
            connection.execute(f"""
                SELECT greatest({sizes}) FROM (SELECT * FROM (SELECT id, {copies} FROM (
                    SELECT id, repeat('x', 1000000 + id) AS payload
                    FROM generate_series(1, 1) id) narrow) wide
                {clause}) stored""")


def test_statement_with_too_many_tokens_is_refused_before_it_is_scanned(start_group):
    group = start_group(node_count=1)
    with group.connect() as connection:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="tokens"):
            connection.execute("SELECT 1" + ",1" * 8_000_000)
        assert group.nodes[0].get_memory_mb("VmHWM") < 400


@pytest.mark.parametrize("template", ["'{}'", "E'\\'{}'", "$a$ $$ {}$a$", "/* /* */ {} */ ''", "-- {}\n''"])
def test_tokens_in_literals_and_comments_are_not_counted(single_node_group, template):
    with single_node_group.connect() as connection:
        connection.execute(f"SELECT length({template.format('1,' * 1_000_000)})")


@pytest.fixture(scope="module")
def small_group(start_module_group):
    """A node whose large values are limited to 48 MiB."""
    return start_module_group(node_count=1, memory_budget_mb=64, max_message_size_mb=16)


OVERSIZED_STATEMENTS = {
    "one_value": "SELECT length(repeat('x', 100000000))",
    "many_values": "SELECT " + ", ".join(f"length(repeat('x', 1000000 + {index}))" for index in range(100)),
    "copies_in_result": "SELECT " + ", ".join(["a"] * 100)
                        + " FROM (SELECT repeat('x', 1000000) OFFSET 0) t(a)",
    "aggregate": "SELECT length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, 100000)",
    "groups": "SELECT length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, 200000) i "
              "GROUP BY i % 2",
    "tokens": "SELECT 1 WHERE 1 IN (1" + ",1" * 200_000 + ")",
}


@pytest.mark.parametrize("name", OVERSIZED_STATEMENTS)
def test_statement_above_large_value_memory_is_refused_and_releases_it(small_group, name):
    with small_group.connect() as connection:
        with pytest.raises(psycopg.errors.OutOfMemory):
            connection.execute(OVERSIZED_STATEMENTS[name])
        assert connection.execute("SELECT length(repeat('x', 45000000))").fetchall() == [(45_000_000,)]


def test_large_value_memory_is_shared_by_connections(small_group):
    statement = "SELECT length(repeat('x', 40000000))"
    with small_group.connect() as holder, small_group.connect() as connection:
        holder.execute("BEGIN")
        with holder.cursor("held") as cursor:
            cursor.execute("SELECT %s::text", ["x" * 15_000_000])
            with pytest.raises(psycopg.errors.OutOfMemory):
                connection.execute(statement)
        holder.execute("COMMIT")
        assert connection.execute(statement).fetchall() == [(40_000_000,)]


def test_prepared_statements_of_idle_sessions_yield_their_memory(small_group):
    """Together the parse trees exceed the limit for large values."""
    values = ", ".join(map(str, range(12_000)))
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(small_group.connect()) for _ in range(8)]
        for _ in range(2):
            for index, connection in enumerate(connections):
                statement = f"SELECT {index} WHERE %s IN ({values})"
                assert connection.execute(statement, [7], prepare=True).fetchall() == [(index,)]
            assert connections[0].execute("SELECT length(repeat('x', 45000000))").rowcount == 1


def test_idle_cursors_do_not_keep_memtables(start_group):
    group = start_group(node_count=1, memory_budget_mb=64)
    with group.connect() as writer, group.connect() as reader:
        writer.execute("CREATE TABLE busy AS SELECT generate_series(1, 1000) AS id, '' AS payload")
        reader.execute("BEGIN")
        for index in range(20):
            reader.execute(f"DECLARE rows_{index} CURSOR FOR SELECT length(payload) FROM busy;"
                           f"MOVE 100 rows_{index}")
            for _ in range(8):
                writer.execute("UPDATE busy SET payload = repeat('x', %s)", [500 + index])
        wait_until(lambda: fetch_metrics(group.nodes[0])["tallydb_engine_memtable_bytes"] < 32 << 20,
                   "the flushed memtables are freed")
        for index in range(1, 20):
            assert reader.execute(f"FETCH ALL rows_{index}").fetchall() == [(499 + index,)] * 900
