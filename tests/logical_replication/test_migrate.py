"""`tallydb migrate` moves a loaded database in, back and between groups, and loses no write."""

import contextlib
import os
import subprocess

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from logical_replication.subscriptions import create_subscription, execute_sql
from logical_replication.transfer_load import SCHEMA, TransferLoad, read_ledger
from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY, REPOSITORY_DIRECTORY, TALLYDB_EXECUTABLE
from support.postgresql_server import PostgresqlServer

EXTRA_SCHEMA = """CREATE SCHEMA "Odd 'name"; CREATE SEQUENCE unused; SELECT setval('unused', 50, false);
    CREATE TABLE "Odd 'name".notes (id serial PRIMARY KEY, body text) PARTITION BY RANGE (id);
    CREATE TABLE all_notes PARTITION OF "Odd 'name".notes DEFAULT;
    INSERT INTO all_notes (body) VALUES (E'a\\n\\t'), (NULL)"""
ADD_NOTE = """INSERT INTO "Odd 'name".notes DEFAULT VALUES RETURNING id"""


def start_migrate(step, source, target, *arguments):
    strings = [make_conninfo(**server.get_connection_options()) for server in (source, target)]
    return subprocess.Popen(
        [TALLYDB_EXECUTABLE, "migrate", step, "--source", strings[0], "--target", strings[1], *arguments],
        env={**os.environ, "PATH": f"{POSTGRESQL_BIN_DIRECTORY}:{os.environ['PATH']}"},
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def run_migrate(*arguments, expected_error=None):
    process = start_migrate(*arguments)
    try:
        output = process.communicate(timeout=60)[0]
    finally:
        process.kill()
    assert process.returncode == (1 if expected_error else 0) and (expected_error or "") in output, output
    print(output)
    return output


def assert_is_fenced(server, statement):
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction, match="belong to the other server"):
        execute_sql(server, statement)


@pytest.fixture
def start_server(start_group):
    def start_server_of_kind(kind):
        if kind == "tallydb":
            execute_sql(server := start_group(1), "CREATE ROLE postgres")
        else:
            server = cleanup.enter_context(contextlib.closing(PostgresqlServer()))
            server.start("-c wal_level=logical -c wal_retrieve_retry_interval=100ms")
            execute_sql(server, "CREATE ROLE tallydb")
        return server

    with contextlib.ExitStack() as cleanup:
        yield start_server_of_kind


@pytest.mark.parametrize("source_kind, target_kind", [
    ("postgresql", "tallydb"), ("tallydb", "tallydb"), ("tallydb", "postgresql")])
def test_database_moves_and_returns(start_server, source_kind, target_kind):
    source, target = start_server(source_kind), start_server(target_kind)
    execute_sql(source, EXTRA_SCHEMA)
    with TransferLoad(source, uses_escrow=source_kind == target_kind) as load:
        run_migrate("start", source, target)
        assert_is_fenced(target, ADD_NOTE)
        assert "3 tables are equal" in run_migrate("compare", source, target)
        run_migrate("cutover", source, target, "--timeout", "2", expected_error="The source accepts writes")
        load.wait_for_commits()
    execute_sql(source, "BEGIN; DELETE FROM all_notes WHERE id = 2; PREPARE TRANSACTION 'open'")
    run_migrate("cutover", source, target, "--timeout", "2", expected_error="prepared transaction 'open'")
    execute_sql(source, "COMMIT PREPARED 'open'")
    run_migrate("cutover", source, target)
    assert read_ledger(target) == read_ledger(source)
    for statement in [ADD_NOTE, "DELETE FROM all_notes", "TRUNCATE transfers"]:
        assert_is_fenced(source, statement)
    assert execute_sql(target, "SELECT nextval('unused')") == [(50,)]
    [(first_id,)] = execute_sql(target, ADD_NOTE)
    assert "already accepts" in run_migrate("cutover", source, target)
    assert "The source follows the target" in run_migrate("status", source, target)
    run_migrate("start", source, target, expected_error="has been cut over")

    run_migrate("cutover", target, source)
    [(second_id,)] = execute_sql(source, ADD_NOTE)
    assert 2 < first_id < second_id
    assert execute_sql(source, "SELECT id FROM all_notes ORDER BY id") == [(1,), (first_id,), (second_id,)]
    run_migrate("compare", source, target)
    assert "The source has the current rows" in run_migrate("finish", source, target)
    assert_is_fenced(target, ADD_NOTE)
    for server in (source, target):
        assert execute_sql(server, "TABLE pg_replication_slots") == []
    assert execute_sql(source, "SELECT tgname FROM pg_trigger") == []


def test_row_filter_splits_a_group(start_server):
    source, target = start_server("tallydb"), start_server("tallydb")
    execute_sql(source, f"{SCHEMA}; INSERT INTO accounts SELECT generate_series(1, 4), 10; "
                        "INSERT INTO transfers VALUES (1, 1), (2, 3)")
    tables = ["--table", "accounts WHERE (id > 2)", "--table", "transfers WHERE (debit_id > 2)"]
    run_migrate("start", source, target, *tables, expected_error="set REPLICA IDENTITY FULL")
    execute_sql(source, "UPDATE transfers SET amount = 1; ALTER TABLE transfers REPLICA IDENTITY FULL")
    run_migrate("start", source, target, *tables)
    run_migrate("cutover", start_server("tallydb"), target, expected_error="the target follows port=")
    run_migrate("cutover", source, target)
    for statement in ["UPDATE accounts SET id = 0 WHERE id = 3", "UPDATE accounts SET id = 9 WHERE id = 1",
                      "INSERT INTO transfers VALUES (3, 4)", "DELETE FROM accounts WHERE id = 4"]:
        assert_is_fenced(source, statement)
    execute_sql(source, "UPDATE accounts SET balance = 1 WHERE id = 1")
    execute_sql(target, "UPDATE accounts SET balance = 3 WHERE id = 3")
    assert "3 rows of 2 tables are equal" in run_migrate("compare", source, target)
    execute_sql(source, run_migrate("finish", source, target))
    assert [read_ledger(server)[0] for server in (source, target)] == [[(1, 1), (2, 10)], [(3, 3), (4, 10)]]


def test_differences_are_reported(start_server):
    source, target = start_server("postgresql"), start_server("tallydb")
    execute_sql(source, f"""{SCHEMA}; INSERT INTO accounts SELECT generate_series(1, 260000), 10;
        CREATE UNLOGGED TABLE cache (name text COLLATE "en-x-icu")""")
    run_migrate("start", source, target, "--accept-byte-order", expected_error="unlogged tables")
    execute_sql(source, "ALTER TABLE cache SET LOGGED")
    run_migrate("start", source, target, expected_error="cache.name")
    run_migrate("start", source, target, "--accept-byte-order", expected_error="add a primary key")
    execute_sql(source, "INSERT INTO cache VALUES ('a'); DELETE FROM cache; DROP TABLE cache")
    run_migrate("start", source, target)
    assert "260000 rows" in run_migrate("compare", source, target)
    execute_sql(target, "ALTER TABLE accounts DISABLE TRIGGER migration; "
                        "UPDATE accounts SET balance = 11 WHERE id = 250001")
    run_migrate("compare", source, target, expected_error="\"id\" > '250000'")
    execute_sql(source, "ALTER TABLE transfers ADD memo text")
    run_migrate("cutover", source, target, expected_error="different tables or columns")
    execute_sql(source, "CREATE TABLE fees (id int PRIMARY KEY)")
    run_migrate("cutover", source, target, expected_error='has not copied table "public"."fees"')


def test_subscription_of_the_source_is_a_writer(start_server):
    origin, source, target = (start_server("tallydb") for _ in range(3))
    execute_sql(origin, f"{SCHEMA}; CREATE PUBLICATION capture FOR ALL TABLES")
    execute_sql(source, SCHEMA)
    create_subscription(source, origin)
    run_migrate("start", source, target)
    run_migrate("cutover", source, target, "--timeout", "2", expected_error="still has the subscription s")


def test_killed_cutover_can_be_repeated(start_server):
    """At most one side accepts writes, and it has every acknowledged one."""
    source, target = start_server("tallydb"), start_server("tallydb")
    execute_sql(source, EXTRA_SCHEMA)
    run_migrate("start", source, target)
    note_ids = [(1,), (2,)]
    state_query = "SELECT FROM pg_namespace WHERE obj_description(oid, 'pg_namespace') ~ "
    for is_on_source, query in [(True, state_query + "'stopped'"), (False, state_query + "'synchronized'"),
                                (True, state_query + "'passive'"),
                                (True, "SELECT FROM pg_subscription WHERE subenabled")]:
        note_ids += execute_sql(source, ADD_NOTE)
        with (source if is_on_source else target).connect() as connection, \
                start_migrate("cutover", source, target) as process:
            while not connection.execute(query).rowcount and process.poll() is None:
                pass
            process.kill()
        assert_is_fenced(source, ADD_NOTE)
        run_migrate("cutover", source, target)
        assert execute_sql(target, "SELECT id FROM all_notes ORDER BY id") == note_ids
        source, target = target, source
    run_migrate("compare", source, target)


@pytest.mark.parametrize("headings", [["Move a database", "Return", "Finish"], ["Split a group"]])
def test_manual_runs_as_written(start_server, tmp_path, headings):
    source, target = start_server("tallydb"), start_server("tallydb")
    execute_sql(source, f"{SCHEMA}; INSERT INTO accounts SELECT generate_series(1, 150), 10")
    manual = (REPOSITORY_DIRECTORY / "docs/migration.md").read_text()
    script = "".join(manual.split(f"\n## {heading}\n")[1].split("```sh")[1].split("```")[0]
                     for heading in headings)
    run_command("bash", "-ec", script, cwd=tmp_path, env={
        "PATH": f"{TALLYDB_EXECUTABLE.parent}:{POSTGRESQL_BIN_DIRECTORY}:{os.environ['PATH']}",
        "TALLYDB_MIGRATE_SOURCE": make_conninfo(**source.get_connection_options()),
        "TALLYDB_MIGRATE_TARGET": make_conninfo(**target.get_connection_options())})
    row_counts = [len(read_ledger(server)[0]) for server in (source, target)]
    assert row_counts == ([150, 150] if "Return" in headings else [100, 50])
    execute_sql(source, "UPDATE accounts SET balance = 0")
