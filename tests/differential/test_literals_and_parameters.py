"""A statement means the same with literals, with parameters and with the arguments of EXECUTE.

PostgreSQL decides which modes must agree, because two parameters are never the same expression and one
parameter has one type. Each statement is followed by variants with other literals, which find its entry in
the statement cache.
"""

from random import Random

import pytest

from differential import literal_statements
from differential.expressions import ExpressionGenerator
from differential.literal_statements import (extract_parameters, get_literal_type, list_value_offsets,
                                             replace_literals)
from differential.server_pair import MAXIMUM_REPORTED_DIFFERENCE_COUNT, TEXT_FORMAT, run_statement

TYPE_OIDS = {"unknown": 0, "int4": 23, "int8": 20, "numeric": 1700}
REFERENCE_MODE = "Parse with literals"
# TallyDB accepts `date $1` and `concat($1)`, which must then mean the same as with a literal.
REJECTED_PARAMETER_SQLSTATES = {"42601", "42P18"}
VARIANT_COUNT = 3


def encode_parameter(literal):
    text = literal[1:-1].replace("''", "'") if literal.startswith("'") else literal
    return TYPE_OIDS[get_literal_type(literal)], TEXT_FORMAT, text.encode()


def is_mode_correct(mode, actual, expected):
    """`actual` and `expected` have the outcomes of TallyDB and PostgreSQL in every mode."""
    # A statement with several errors can report another of them in each mode.
    if actual[mode][0].sqlstate and actual[REFERENCE_MODE][0].sqlstate:
        return actual[mode] == actual[REFERENCE_MODE] or expected[mode][0].sqlstate is not None
    if expected[mode] == expected[REFERENCE_MODE]:
        return actual[mode] == actual[REFERENCE_MODE]
    return actual[mode] == expected[mode] or (
        expected[mode][0].sqlstate in REJECTED_PARAMETER_SQLSTATES and actual[mode] == actual[REFERENCE_MODE])


class ModeComparison:
    def __init__(self, tallydb_connection, postgresql_connection, seed):
        self._tallydb = tallydb_connection
        self._postgresql = postgresql_connection
        self.random = Random(seed)
        self.effect_query = None
        self._differences = []
        self._success_count = 0

    def compare_variants(self, statement):
        """Returns whether `statement` itself succeeds."""
        results = []
        for variant in [statement, *(replace_literals(self.random, statement) for _ in range(VARIANT_COUNT))]:
            offsets = [offset for offset in list_value_offsets(variant) if self.random.random() < 0.7]
            results.append(self._compare_modes(variant, offsets))
        return results[0]

    def assert_no_differences(self, minimum_success_count):
        shortest = sorted(self._differences, key=len)[:MAXIMUM_REPORTED_DIFFERENCE_COUNT]
        if shortest:
            raise AssertionError(f"{len(self._differences)} differences:\n" + "\n".join(shortest))
        assert self._success_count >= minimum_success_count

    def _compare_modes(self, statement, parameter_offsets):
        template, literals = extract_parameters(statement, parameter_offsets)
        actual = self._run_modes(self._tallydb, statement, template, literals)
        self._success_count += sum(outcome.sqlstate is None for outcome, _ in actual.values())
        different_modes = list(actual)
        # Only a custom plan folds parameters, which can report an error that no row reaches.
        for plan_kind in ["custom", "generic"]:
            self._postgresql.execute(f"SET plan_cache_mode = force_{plan_kind}_plan")
            expected = self._run_modes(self._postgresql, statement, template, literals)
            different_modes = [mode for mode in different_modes
                               if not is_mode_correct(mode, actual, expected)]
            if not different_modes:
                break
        if (different_modes and len(literals) > 1
                and expected["Bind"][0].sqlstate in REJECTED_PARAMETER_SQLSTATES):
            # The rejection of one parameter hides whether the others are equivalent to their literals.
            return all([self._compare_modes(statement, [offset]) for offset in parameter_offsets])
        self._differences += [
            f"{mode}: {template} {literals}\n    TallyDB {actual[mode]!r:.300}\n"
            f"    PostgreSQL {expected[mode]!r:.300}" for mode in different_modes[:1]]
        return actual[REFERENCE_MODE][0].sqlstate is None

    def _run_modes(self, connection, statement, template, literals):
        """Returns the Outcome and the effect of each mode."""
        def run_text(text, parameters=None):
            return run_statement(connection, text, True, parameters, TEXT_FORMAT,
                                 ignores_modifiers=True)[0]

        def run_and_roll_back(text, parameters=None):
            if not self.effect_query or statement.startswith("SELECT"):
                return run_text(text, parameters), None
            run_text("BEGIN")
            outcome = run_text(text, parameters)
            effect = None if outcome.sqlstate else run_text(self.effect_query)
            run_text("ROLLBACK")
            return outcome, effect

        outcomes = {REFERENCE_MODE: run_and_roll_back(statement, []), "Query": run_and_roll_back(statement)}
        if not literals:
            return outcomes
        outcomes["Bind"] = run_and_roll_back(template, [encode_parameter(literal) for literal in literals])
        type_names = ", ".join(map(get_literal_type, literals))
        preparation = run_text(f"PREPARE generated ({type_names}) AS {template}")
        if preparation.sqlstate:
            return outcomes | dict.fromkeys(["EXECUTE in Query", "EXECUTE in Parse"], (preparation, None))
        execution = f"EXECUTE generated ({', '.join(literals)})"
        outcomes["EXECUTE in Query"] = run_and_roll_back(execution)
        outcomes["EXECUTE in Parse"] = run_and_roll_back(execution, [])
        run_text("DEALLOCATE generated")
        return outcomes


@pytest.fixture
def comparison(single_node_group, postgresql, servers, seed):
    """`servers` drops the tables afterwards."""
    with single_node_group.connect() as tallydb_connection, postgresql.connect() as postgresql_connection:
        for connection in (tallydb_connection, postgresql_connection):
            connection.execute("SET TIME ZONE 'America/New_York'; SET jit = off")
        yield ModeComparison(tallydb_connection, postgresql_connection, seed)


def test_literals_in_every_clause(servers, comparison):
    servers.execute(literal_statements.SCHEMA)
    comparison.effect_query = "SELECT * FROM cards ORDER BY id"
    for _ in range(150):
        comparison.compare_variants(literal_statements.generate_statement(comparison.random))
    comparison.assert_no_differences(minimum_success_count=1500)


def test_literals_in_expressions(comparison):
    generator = ExpressionGenerator(comparison.random)
    for _ in range(100):
        type_name, expression = generator.generate_expression()
        if comparison.compare_variants(f"SELECT {expression}"):
            generator.add_operand(type_name, expression)
    comparison.assert_no_differences(minimum_success_count=1000)
