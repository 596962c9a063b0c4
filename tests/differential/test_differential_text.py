"""Regular expressions, letter case and text hashes are those of PostgreSQL with C.UTF-8 letters."""

from random import Random

import psycopg
import pytest

from differential.literals import quote_literal
from differential.regular_expressions import ALPHABET, generate_pattern, generate_subject

CLASS_NAMES = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit".split()
CHARACTERS = ("(SELECT code, chr(code) AS letter FROM generate_series(1, 131071) AS code "
              "WHERE code NOT BETWEEN 55296 AND 57343) AS characters")


def test_random_regular_expressions(servers, seed):
    random = Random(seed)
    for _ in range(1500):
        pattern = quote_literal(generate_pattern(random))
        subjects = ", ".join(f"({quote_literal(generate_subject(random))})" for _ in range(6))
        servers.compare_if_supported(
            f"SELECT s, s ~* {pattern}, regexp_match(s, {pattern}), "
            f"regexp_replace(s, {pattern}, '<\\&|\\1>', 'g') FROM (VALUES {subjects}) AS subjects (s)")
    servers.assert_no_differences(minimum_success_count=1000)


def test_case_and_classes_of_every_character(servers):
    for function in ("lower", "upper"):
        servers.compare(
            f"SELECT code, {function}(letter) FROM {CHARACTERS} WHERE {function}(letter) <> letter")
    tests = [f"~ '[[:{name}:]]'" for name in CLASS_NAMES] + ["~* '[a-ž]'", "~* '[kǅς]'", "ILIKE 'K'"]
    for test in tests:
        servers.compare(f"SELECT count(*), sum(code) FROM {CHARACTERS} WHERE letter {test}")
    servers.assert_no_differences(minimum_success_count=len(tests))


def test_text_hashes(servers, seed):
    random = Random(seed)
    for length in range(64):
        text = quote_literal("".join(random.choices(ALPHABET, k=length)))
        hash_seed = random.choice([0, 1, random.randrange(-2**63, 2**63)])
        servers.compare(f"SELECT hashtext({text}), hashtextextended({text}, {hash_seed})")
    servers.assert_no_differences(minimum_success_count=64)


@pytest.mark.parametrize("condition", [
    "repeat('a', 30000000) ~ '(a{1,200}){1,50}b'",
    "repeat('a', 60000) ~ (repeat('a?', 15000) || 'b')",
    "repeat('a', 30000000) LIKE '%' || repeat('a', 30000) || 'b'"])
@pytest.mark.parametrize("is_prepared", [False, True])
def test_expensive_match_obeys_statement_timeout(single_node_group, condition, is_prepared):
    with single_node_group.connect() as connection:
        connection.execute("SET statement_timeout = '200ms'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(f"SELECT {condition}", prepare=is_prepared, binary=is_prepared)
