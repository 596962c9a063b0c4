"""The definitions and prepares of release 0.1.0 keep their meaning. definition_fixture.py lists them."""

import json
import os
import subprocess

import psycopg
import pytest

from definition_fixture import CHANGED_EXPRESSIONS, extract_fixture
from format_fixture import PASSWORD, install_stored_data
from support.commands import run_tallydb
from support.replica_group import query_value
from support.standalone_node import StandaloneNode


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def get_group_format(node):
    status = json.loads(run_tallydb("status", "--data-dir", node.data_directory, "--json").stdout)
    return max(report.get("group_format", 0) for report in status["nodes"])


def finalize_upgrade(node):
    run_tallydb("upgrade", "finalize", "--data-dir", node.data_directory)


def check_stored_regclass_values(connection):
    assert query_value(connection, """
        SELECT bool_and(relation::text = name AND relation = name::regclass) FROM watched""")
    assert query_value(connection, "SELECT count(*) = count(DISTINCT oid) FROM pg_class")


@pytest.fixture
def node(tmp_path):
    with StandaloneNode(tmp_path / "node", PASSWORD) as standalone_node:
        yield standalone_node


def start_stored_node(node, release="0.1.0", is_restored=False, has_new_backup=False):
    stored_directory = extract_fixture(release, node.data_directory.with_name("stored"))
    repository = stored_directory / ("new_repository" if has_new_backup else "repository")
    if has_new_backup:
        with StandaloneNode(node.data_directory.with_name("source"), PASSWORD) as source:
            install_stored_data(stored_directory, source)
            source.start().close()
            run_tallydb("backup", "--data-dir", source.data_directory, "--repository", repository)
    if is_restored:
        node.create("restore", "--repository", repository, "--to-index",
                    int(next(repository.glob("backups/0*")).name))
    else:
        install_stored_data(stored_directory, node)
    connection = node.start()
    connection.execute("SET lock_timeout = 20")
    return connection


@pytest.fixture(params=["unfinalized", "finalized", "restored", "restored_from_new_backup"])
def connection(node, request):
    with start_stored_node(node, is_restored=request.param.startswith("restored"),
                           has_new_backup=request.param == "restored_from_new_backup"):
        if request.param != "unfinalized":
            finalize_upgrade(node)
    node.kill()
    with node.start() as restarted_connection:
        yield restarted_connection
    node.stop_and_verify()


def test_patterns_letter_case_and_hashes_keep_their_results(connection):
    expected_row = connection.execute("TABLE expressions").fetchone()
    for statement in ("SELECT", "GRANT SELECT ON expressions TO PUBLIC",
                      "ALTER TABLE expressions RENAME id TO key",
                      "ALTER TABLE expressions ALTER key TYPE bigint"):
        connection.execute(statement)
        row = connection.execute("INSERT INTO expressions DEFAULT VALUES RETURNING *").fetchone()
        assert row == expected_row

    assert get_sqlstate(connection, "INSERT INTO payees VALUES (1, 'c-d')") == "23505"
    assert connection.execute(r"""INSERT INTO payees VALUES (1, 'c-d'), (1, 'ü')
        ON CONFLICT (code) WHERE name ~ '^[\w-.]+$' DO NOTHING""").rowcount == 1
    assert connection.execute("DELETE FROM payees").rowcount == 3
    connection.execute("COMMIT PREPARED 'table'")
    assert [get_sqlstate(connection, f"INSERT INTO late VALUES ('{name}')") for name in "é1"] == [
        None, "23514"]


def test_columns_keep_the_ascii_letter_case(connection):
    assert connection.execute("SELECT lower(declared), lower(plain) FROM names").fetchone() == ("Éva", "Éva")
    connection.execute("INSERT INTO names TABLE names")


def test_all_operands_have_the_letter_case_of_the_old_columns(connection):
    connection.execute("CREATE TABLE credits (name text); INSERT INTO credits VALUES ('Éva')")
    assert connection.execute("""
        SELECT lower(plain), lower(name), lower('Éva'), lower(%s), lower(name COLLATE "default")
        FROM names, credits""", ["Éva"]).fetchone() == ("Éva",) * 5
    assert connection.execute(
        "SELECT datctype, current_setting('lc_ctype') FROM pg_database").fetchone() == ("C", "C")
    connection.execute("ALTER TABLE names ALTER declared TYPE varchar(20)")


def test_regular_expressions_ignore_the_case_of_all_letters(connection):
    assert connection.execute(r"""
        SELECT plain ~* 'éva', declared !~* '^[a-zà-ü]+$', plain COLLATE "default" ~ '(?i)éva',
               regexp_replace(plain, 'é', 'E', 'i'), plain ~* '^\w', plain ILIKE 'éva', 'ſ' ~* '\w'
        FROM names""").fetchone() == (True, False, True, "Eva", False, False, True)


def test_old_table_and_its_copy_can_be_partitions_of_a_new_table(node):
    with start_stored_node(node) as connection:
        finalize_upgrade(node)
        connection.execute("""
            CREATE TABLE parent (declared text, plain varchar(9)) PARTITION BY LIST (declared);
            CREATE TABLE copied AS TABLE names WITH NO DATA;
            ALTER TABLE parent ATTACH PARTITION names FOR VALUES IN ('Éva');
            ALTER TABLE parent ATTACH PARTITION copied FOR VALUES IN ('Ödön');
            CREATE INDEX ON parent (lower(plain));
            INSERT INTO parent VALUES ('Ödön', 'Éva')""")
        assert query_value(connection, "SELECT count(*) FROM parent WHERE lower(plain) = lower('Éva')") == 2
    node.stop_and_verify()


def test_dates_ignore_the_date_style_of_the_session(connection):
    connection.execute("SET DateStyle = 'ISO, DMY'")
    for number, statement in enumerate(["SELECT", "ALTER TABLE invoices ALTER number TYPE bigint"]):
        connection.execute(statement)
        assert query_value(connection, "INSERT INTO invoices DEFAULT VALUES RETURNING invoices::text") == (
            '(,2024-03-01,"2024-03-01 10:00:00",{2024-03-01})')
        assert get_sqlstate(connection, "INSERT INTO invoices VALUES (9, '2024-01-15')") == "23514"
        insertion = f"INSERT INTO invoices VALUES ({number}, '2024-02-15')"
        assert [get_sqlstate(connection, insertion) for _ in range(2)] == [None, "23505"]
        definitions = connection.execute("""
            SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'invoices'::regclass
            UNION ALL SELECT indexdef FROM pg_indexes WHERE tablename = 'invoices'""").fetchall()
        assert ["2024-03-01" in text for text, in definitions] == [True] * 4, definitions


def test_regclass_constants_and_values_keep_their_objects(connection):
    assert get_sqlstate(connection, "DROP SEQUENCE numbers") == "2BP01"
    connection.execute("ALTER SEQUENCE numbers RENAME TO renamed; CREATE SEQUENCE numbers")
    assert connection.execute("INSERT INTO receipts DEFAULT VALUES RETURNING *").fetchone() == (
        1000, 1001, 1002, 1003, "renamed")
    check_stored_regclass_values(connection)


def test_prepared_advisory_lock_excludes_a_key_from_hashtext(connection):
    connection.execute("SET lock_timeout = 20")
    # A client can send a hash as a number.
    assert not query_value(connection, "SELECT pg_try_advisory_xact_lock(5000)")
    key = "hashtext('wallet-1') % 1000"
    assert get_sqlstate(connection, f"SELECT pg_advisory_xact_lock({key})") == "55P03"
    assert not query_value(connection, f"SELECT pg_try_advisory_lock({key})")
    connection.execute("COMMIT PREPARED 'withdrawal'")
    assert query_value(connection, f"SELECT pg_try_advisory_lock({key})")


def test_prepared_role_change_excludes_other_role_changes(connection):
    connection.execute("SET lock_timeout = 20; GRANT SELECT ON postings TO auditor")
    statements = ["CREATE ROLE merchant", "ALTER ROLE clerk PASSWORD 'new'"]
    assert [get_sqlstate(connection, statement) for statement in statements] == ["55P03", "55P03"]
    connection.execute("COMMIT PREPARED 'roles'")
    assert [get_sqlstate(connection, statement) for statement in statements] == ["42710", None]


@pytest.mark.parametrize("is_restored", [False, True])
def test_group_that_release_2_finalized_keeps_the_meaning_of_that_release(node, is_restored):
    with start_stored_node(node, "0.2.0", is_restored) as connection:
        for _ in range(2):
            assert query_value(connection, "SELECT lower(plain) FROM names") == "éva"
            assert get_sqlstate(connection, "INSERT INTO names VALUES ('eva', 'Éva')") == "55000"
            check_stored_regclass_values(connection)
            finalize_upgrade(node)


@pytest.mark.parametrize("statement", [
    "CREATE UNIQUE INDEX CONCURRENTLY ON receipts (a)",
    "REINDEX TABLE CONCURRENTLY invoices",
    "BEGIN; SELECT hashtext('a'); SELECT pg_advisory_xact_lock(1); PREPARE TRANSACTION 'new'",
    r"CREATE TABLE t (value text CHECK (value ~ '\mEUR\M'))",
    r"CREATE TABLE t (value text CHECK (value ~ ANY (ARRAY['a', '\mEUR\M'])))",
    "CREATE TABLE t (value text CHECK (value ~# 'a'))",
    "CREATE TABLE t (value text DEFAULT regexp_replace('a', 'a', 'b', 'n'))",
    "CREATE TABLE t (value timestamp DEFAULT (now() AT TIME ZONE 'CET-1CEST,M3.5.0,M10.5.0/3'))"])
def test_statement_that_release_1_would_misread_needs_no_finalization(node, statement):
    with start_stored_node(node) as connection:
        connection.execute("COMMIT PREPARED 'withdrawal'")
        assert get_group_format(node) == 3  # Release 0.1.0 refuses the files.
        connection.execute(statement)
        assert query_value(connection, "SELECT bool_and(indisvalid) FROM pg_index")


def test_names_of_old_functions_are_accepted_in_every_definition(node):
    statements = [
        "CREATE VIEW matches AS SELECT 'a' ~# 'a'",
        "CREATE VIEW any_matches AS SELECT 'a' ~# ANY (SELECT 'a')",
        "CREATE MATERIALIZED VIEW hashes AS SELECT tallydb_version1_hashtext('a')",
        "CREATE POLICY matching ON notes USING ((SELECT note ~# 'a'))",
        """CREATE TRIGGER matching AFTER INSERT ON notes FOR EACH ROW WHEN (new.note ~# 'a')
            EXECUTE FUNCTION skip_row()"""]
    with start_stored_node(node, "0.2.0") as connection:
        connection.execute("""CREATE TABLE notes (note text);
            CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'""")
        assert [get_sqlstate(connection, text) for text in statements] == [None] * len(statements)
        assert get_group_format(node) == 3  # Release 0.2.0 refuses the files.


@pytest.mark.parametrize("is_converted", [False, True])
def test_forced_group_keeps_its_format(node, is_converted):
    if is_converted:
        start_stored_node(node).close()
        node.kill()
    else:
        install_stored_data(extract_fixture("0.1.0", node.data_directory.with_name("stored")), node)
    options = [] if is_converted else ["--accept-missing-end-marker"]
    run_tallydb("force-new-group", "--data-dir", node.data_directory, "--confirm", *options)
    with node.start() as connection:
        assert get_group_format(node) == 3
        assert query_value(connection, "SELECT lower(plain) FROM names") == "Éva"


def test_restored_dump_keeps_patterns_and_hashes(node, start_group):
    group = start_group(node_count=1)
    with start_stored_node(node) as source, group.connect() as target:
        # The letter case belongs to the database, as in PostgreSQL.
        for index, expression in enumerate(CHANGED_EXPRESSIONS):
            if expression.startswith(("lower", "upper")) or "ILIKE" in expression:
                source.execute(f"ALTER TABLE expressions DROP c{index}")
        expected_row = source.execute("TABLE expressions").fetchone()
        dump = subprocess.check_output(["pg_dump", "-t", "expressions", "-t", "payees", source.info.dsn],
                                       env={**os.environ, "PGPASSWORD": source.info.password})
        subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target.info.dsn], input=dump, check=True,
                       env={**os.environ, "PGPASSWORD": target.info.password})
        assert target.execute("INSERT INTO expressions DEFAULT VALUES RETURNING *").fetchone() == expected_row
        assert get_sqlstate(target, "INSERT INTO payees VALUES (1, 'c-d')") == "23505"
        assert get_sqlstate(target, "INSERT INTO payees VALUES (1, 'ü')") is None
        upsert = """INSERT INTO payees VALUES (1, 'c-d'), (1, 'ü')
            ON CONFLICT (code) WHERE name {} DO NOTHING"""
        for operator in ("~", "~#"):
            assert target.execute(upsert.format(operator + r" '^[\w-.]+$'")).rowcount == 1
        assert get_sqlstate(target, upsert.format("~ 'other'")) == "42P10"


def test_only_changed_operations_are_printed_with_other_names(node):
    expected_texts_by_expression = {
        r"name ~ '^\(?[A-Z]{3}\d+$'": r"(name ~ '^\(?[A-Z]{3}\d+$'::text)",
        r"name !~ '\w'": r"(name !~# '\w'::text)",
        "name ~* 's'": "(name ~*# 's'::text)",
        "~ code": "(~ code)",
        "substring(name FROM code)": "SUBSTRING(name FROM code)",
        "substring(name::bytea FROM '2')": "SUBSTRING((name)::bytea FROM 2)",
        "substring(name FROM '2')": "tallydb_version1_substring(name, '2'::text)",
        "substring(name FROM name)": "tallydb_version1_substring(name, name)"}
    with start_stored_node(node) as connection:
        assert expected_texts_by_expression == {
            expression: connection.execute("SELECT pg_get_expr('/* version 1 */ ' || %s, 'payees'::regclass)",
                                           [expression]).fetchone()[0]
            for expression in expected_texts_by_expression}
