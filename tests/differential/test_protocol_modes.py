"""A statement has the same result and effect in every protocol mode."""

import collections
from pathlib import Path
from random import Random

import pytest

from differential.expressions import ExpressionGenerator
from differential.protocol_modes import list_modes
from differential.query_shapes import SCHEMA, QueryShapeGenerator
from support.protocol_client import ProtocolClient

SETTINGS = "SET TIME ZONE 'America/New_York'; SET extra_float_digits = 0; SET app.tenant = 'a'"
CARD_SCHEMA = """
    CREATE TABLE cards (id int PRIMARY KEY, "limit" int, balance numeric(12, 2), code text, valid_from date,
                        valid_until timestamptz, created_at timestamptz DEFAULT now());
    CREATE SEQUENCE numbers OWNED BY cards.id"""
RESET_CARDS = """DELETE FROM cards; SELECT setval('numbers', 1, false); INSERT INTO cards VALUES
    (1, 100, 30, '007', '2024-01-01', '2024-01-31 09:00'),
    (2, 100, 10, '7', '2024-01-01', '2024-01-31 18:00'),
    (3, 100, 20, NULL, '2024-02-01', '2024-03-10 03:00'), (7, 500, 20, 'x', NULL, NULL)"""
READ_CARDS = """SELECT id, "limit", balance, code, valid_from, valid_until FROM cards ORDER BY id;
    SELECT nextval('numbers')"""


@pytest.fixture
def client(single_node_group, servers):
    """`servers` drops the tables afterwards."""
    with ProtocolClient(single_node_group) as client:
        assert client.run_query(SETTINGS).sqlstate is None
        yield client


def check_modes(client, text, is_ordered=True, interleaved_write="", reset_query="", effect_query=""):
    """Returns whether the statement succeeds."""
    mode_names = collections.defaultdict(dict)
    for mode_name, run_mode in list_modes(client, text, interleaved_write).items():
        assert client.run_query(reset_query).sqlstate is None
        reply = run_mode()
        effect = client.run_query(f"ROLLBACK; CLOSE ALL; DEALLOCATE ALL; {effect_query}")
        assert effect.sqlstate is None
        result = reply.sqlstate or (reply.rows if is_ordered else sorted(reply.rows, key=repr))
        outcomes = {"binary result" if mode_name.startswith("binary") else "text result": result,
                    "sqlstate": [reply.sqlstate], "columns": None if reply.sqlstate else reply.columns,
                    "effect": effect.rows}
        for aspect, outcome in outcomes.items():
            if outcome is not None:
                mode_names[aspect].setdefault(repr(outcome), []).append(mode_name)
    for aspect, names_by_outcome in mode_names.items():
        assert len(names_by_outcome) == 1, f"{aspect} of {text}: {names_by_outcome}"
    return reply.sqlstate is None


def test_listed_statements(client):
    assert client.run_query(CARD_SCHEMA).sqlstate is None
    lines = Path(__file__).with_name("protocol_mode_statements.sql").read_text().splitlines()
    statements = [line.rstrip(";") for line in lines if not line.startswith("--")]
    success_count = sum(check_modes(client, text, interleaved_write="DELETE FROM cards",
                                    reset_query=RESET_CARDS, effect_query=READ_CARDS) for text in statements)
    assert success_count >= 0.9 * len(statements)


def test_random_expressions(client, seed):
    generator, success_count = ExpressionGenerator(Random(seed)), 0
    for _ in range(200):
        type_name, expression = generator.generate_expression()
        if check_modes(client, f"SELECT {expression}"):
            generator.add_operand(type_name, expression)
            success_count += 1
    assert success_count >= 100


def test_random_query_shapes(client, seed):
    generator = QueryShapeGenerator(Random(seed), 8)
    assert client.run_query(";".join([*SCHEMA, *generator.generate_rows()])).sqlstate is None
    tables = client.run_query("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").rows
    deletions = ";".join(f"DELETE FROM {name}" for name, in tables)
    assert sum(check_modes(client, generator.generate_query(2), is_ordered=False, interleaved_write=deletions)
               for _ in range(20)) >= 15
