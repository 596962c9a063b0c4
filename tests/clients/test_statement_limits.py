"""Statements near a nesting limit run on a server's small stacks, and those past it are refused."""

import psycopg
import pytest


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
