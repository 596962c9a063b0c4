"""No routine or function ends the node, ignores a timeout or commits a part of its caller's statement."""

import psycopg
import pytest

DEEP_STATEMENTS = [
    "SELECT 1" + "+1" * 195,
    "SELECT " + "(SELECT " * 95 + "1" + ")" * 95,
    "SELECT " + "-+" * 190 + "1",
    "SELECT jsonb_strip_nulls(j) @> j FROM (SELECT (repeat('[', 99) || repeat(']', 99))::jsonb) q (j)",
    "SELECT regexp_match('ac', repeat('(', 98) || 'a' || repeat('|b)*c', 98))",
    "CREATE TABLE deep (a int CHECK (a" + "+1" * 450 + " > 0) DEFAULT 1" + "+1" * 450 + ")",
    "CREATE VIEW deep AS SELECT 1" + "+1" * 450,
]
QUADRATIC_EXPRESSIONS = [
    "btrim(repeat('a', 9000000), repeat('b', 9000000) || 'a')",
    "(SELECT jsonb_agg(i) @> jsonb_agg(i) FROM generate_series(1, 30000) i)",
]
LARGE_ARRAY = "(SELECT array_agg(0e-16000) FROM generate_series(1, 200000))"


@pytest.fixture
def connection(single_node_group):
    with single_node_group.connect() as connection, connection.transaction(force_rollback=True):
        yield connection


@pytest.mark.parametrize("statement", DEEP_STATEMENTS, ids=range(len(DEEP_STATEMENTS)))
def test_deep_statement_runs_at_the_end_of_a_recursion(connection, statement):
    connection.execute("""
        CREATE FUNCTION run_deeply(command text, depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            RETURN run_deeply(command, depth + 1);
        EXCEPTION WHEN statement_too_complex OR invalid_regular_expression THEN
            IF depth % 4 > 0 THEN RAISE; END IF;
            EXECUTE command;
            RETURN depth;
        END $$""")
    assert connection.execute("SELECT run_deeply(%s, 0)", [statement]).fetchone()[0] > 0


def test_cached_expression_checks_the_stack(connection):
    connection.execute(f"""
        CREATE FUNCTION add_deeply(n int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN n := n{"+n" * 700}; RETURN add_deeply(n); END $$""")
    with pytest.raises(psycopg.errors.StatementTooComplex):
        connection.execute("SELECT add_deeply(0)")


@pytest.mark.parametrize("columns", ["r AS x", "r AS x, r AS y"])
def test_record_type_size_is_limited(connection, columns):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute(f"""
            DO $$ DECLARE r record := ROW(1); BEGIN
                FOR i IN 1..200000 LOOP SELECT {columns} INTO r WHERE false; END LOOP;
            END $$""")


@pytest.mark.parametrize("statement", [
    "SELECT {}", "SELECT {}::text", "SELECT concat({})", "SELECT format('%L', {})",
    "DO $$ BEGIN RAISE USING DETAIL = {}; END $$"])
def test_text_size_is_checked_before_formatting(connection, statement):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="value of 3200200000 bytes"):
        connection.execute(statement.format(LARGE_ARRAY))


@pytest.mark.parametrize("expression", QUADRATIC_EXPRESSIONS)
def test_quadratic_function_obeys_the_timeout(connection, expression):
    connection.execute("SET LOCAL statement_timeout = 1000")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(f"SELECT {expression}")


def test_conversion_to_jsonb_is_canceled_before_its_invalid_last_element(connection):
    document = r"""('[' || repeat('1,', 1000000)
                    || CASE WHEN pg_cancel_backend(pg_backend_pid()) THEN '"\u0000"]' END)"""
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(f"SELECT {document}::jsonb")


def test_large_jsonb_object_has_sorted_keys_and_the_last_duplicates(connection):
    expected = {str(index * 7919 % 3001): index for index in range(1, 20001)}
    actual, = connection.execute(
        "SELECT jsonb_object_agg(i * 7919 % 3001, i) FROM generate_series(1, 20000) i").fetchone()
    assert list(actual.items()) == sorted(expected.items(), key=lambda item: int(item[0]))


def test_jsonb_containment_finds_keys_with_escapes(connection):
    keys = ["", "\n", '"', "a", "\\", "\x01\x01", "aa", "é", "zzz"]
    assert connection.execute("""
        SELECT bool_and(j @> jsonb_build_object(k, 1)), bool_or(j @> jsonb_build_object(k || '!', 1))
        FROM (SELECT jsonb_object_agg(k, 1) FROM unnest(%s::text[]) k) q (j), unnest(%s::text[]) k
        """, [keys, keys]).fetchone() == (True, False)


def test_searches_in_large_values_finish(connection):
    assert connection.execute("""
        SELECT strpos(t, s), length(replace(t, s, '')), j ?& a, j - a
        FROM (SELECT repeat('a', 9000000), repeat('a', 4000000) || 'b', jsonb_agg(i::text), array_agg(i::text)
              FROM generate_series(1, 100000) i) q (t, s, j, a)""").fetchone() == (0, 9000000, True, [])


def test_function_cannot_commit_through_a_prepared_call(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute("""
            CREATE TABLE payments (amount int);
            CREATE PROCEDURE pay() LANGUAGE plpgsql AS 'BEGIN INSERT INTO payments VALUES (1); COMMIT; END';
            CREATE FUNCTION call_pay() RETURNS void LANGUAGE plpgsql AS $$
            BEGIN EXECUTE 'EXECUTE s'; END $$""")
        connection.pgconn.prepare(b"s", b"CALL pay()")
        with pytest.raises(psycopg.errors.InvalidTransactionTermination):
            connection.execute("SELECT call_pay()")
        assert connection.execute("SELECT count(*) FROM payments").fetchone() == (0,)
