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
from support.waiting import wait_until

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


def list_migration_objects(server):
    return execute_sql(server, """SELECT nspname::text FROM pg_namespace WHERE nspname = 'migration'
        UNION ALL SELECT pubname FROM pg_publication UNION ALL SELECT slot_name FROM pg_replication_slots
        UNION ALL SELECT rolname FROM pg_roles WHERE rolname ~ '^tallydb_migration'
        UNION ALL SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1""")


def test_start_refuses_before_it_changes_a_side(start_server):
    source, target = start_server("postgresql"), start_server("tallydb")
    execute_sql(source, f"{EXTRA_SCHEMA}; CREATE ROLE teller")
    execute_sql(target, "CREATE ROLE teller")
    for statement, arguments, expected_error, reversal in [
        ("CREATE PUBLICATION migration", [], "publication migration", "DROP PUBLICATION migration"),
        ("ALTER ROLE teller SET TimeZone = 'Asia/Tokyo'", [], 'ALTER ROLE "teller"',
         "ALTER ROLE teller RESET ALL"),
        ("ALTER TABLE all_notes OWNER TO teller; REVOKE DELETE ON all_notes FROM teller", [],
         "denies a privilege", "GRANT ALL ON all_notes TO teller"),
        ("CREATE DOMAIN fee AS int; ALTER DOMAIN fee ADD CHECK (VALUE > 0) NOT VALID", [], "fee_check",
         "DROP DOMAIN fee"),
        ("SELECT", ["--table", "all_notes"], "is a partition", "SELECT"),
        ("SELECT", ["--table", "all_notes (id)"], "column list", "SELECT"),
        ("SELECT", ["--existing-schema"], 'has table "public"."all_notes"', "SELECT"),
        ("CREATE TABLE links (id int PRIMARY KEY, note_id int REFERENCES \"Odd 'name\".notes); "
         "INSERT INTO links VALUES (1, 1)", ["--table", "links"], "links_note_id_fkey", "DROP TABLE links"),
    ]:
        execute_sql(source, statement)
        expected_objects = [list_migration_objects(server) for server in (source, target)]
        run_migrate("start", source, target, *arguments, expected_error=expected_error)
        assert [list_migration_objects(server) for server in (source, target)] == expected_objects
        execute_sql(source, reversal)
    run_migrate("start", source, source, expected_error="one database")
    rules_path = source.directory / "data/pg_hba.conf"
    rules_path.write_text("host all postgres all scram-sha-256")
    execute_sql(source, "SELECT pg_reload_conf(), pg_sleep(0.2)")
    run_migrate("start", source, target, expected_error="as role tallydb_migration_")
    assert [list_migration_objects(server) for server in (source, target)] == [[("all_notes",)], []]


@pytest.mark.parametrize("source_kind", ["postgresql", "tallydb"])
def test_no_server_stores_the_password_of_a_superuser(start_server, source_kind):
    source, target = start_server(source_kind), start_server("tallydb")
    execute_sql(source, """CREATE TABLE fees (id int PRIMARY KEY); INSERT INTO fees VALUES (1);
        ALTER TABLE fees ENABLE ROW LEVEL SECURITY""")
    for step, publisher, subscriber in [("start", source, target), ("cutover", target, source)]:
        run_migrate(step, source, target)
        [(connection_string,)] = execute_sql(subscriber, "SELECT subconninfo FROM pg_subscription")
        assert publisher.get_connection_options()["password"] not in connection_string
        with psycopg.connect(connection_string) as connection, \
                pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("DELETE FROM fees")
        assert execute_sql(target, "TABLE fees") == [(1,)]
    execute_sql(source, run_migrate("finish", source, target))
    assert [list_migration_objects(server) for server in (source, target)] == [[("fees",)]] * 2


@pytest.mark.parametrize("source_statement, target_statement", [
    ("ALTER TABLE fees ALTER amount TYPE numeric(18, 4); INSERT INTO fees VALUES (2, 1.2345)",
     "ALTER TABLE fees ALTER amount TYPE numeric(18, 4)"),
    ("ALTER TABLE fees ALTER amount TYPE numeric(18, 2) USING amount * 100", "SELECT"),
    ("ALTER TABLE fees DETACH PARTITION all_fees", "SELECT")], ids=["widen", "rewrite", "detach"])
def test_cutover_compares_a_table_after_ddl(start_server, source_statement, target_statement):
    source, target = start_server("tallydb"), start_server("tallydb")
    execute_sql(source, """
        CREATE TABLE fees (id int PRIMARY KEY, amount numeric(18, 2)) PARTITION BY RANGE (id);
        CREATE TABLE all_fees PARTITION OF fees DEFAULT; INSERT INTO fees VALUES (1, 1)""")
    run_migrate("start", source, target, "--table", "fees")
    execute_sql(source, source_statement)
    run_migrate("start", source, target, "--table", "fees")  # Waits for the target.
    execute_sql(target, target_statement)
    run_migrate("cutover", source, target, expected_error='"fees". The source accepts writes')


def test_target_can_have_partitions_and_wider_types(start_server):
    source, target = start_server("postgresql"), start_server("tallydb")
    execute_sql(source, """CREATE TABLE fees (id serial PRIMARY KEY, amount numeric(18, 2));
        INSERT INTO fees (amount) VALUES (0)""")
    execute_sql(target, """
        CREATE TABLE fees (id bigserial PRIMARY KEY, amount numeric) PARTITION BY RANGE (id);
        CREATE TABLE all_fees PARTITION OF fees DEFAULT;
        ALTER TABLE fees ADD CHECK (amount > 0) NOT VALID""")
    run_migrate("start", source, target, "--table", "fees", "--existing-schema")
    assert "are equal" not in run_migrate("cutover", source, target)
    with pytest.raises(psycopg.errors.CheckViolation):
        execute_sql(target, "INSERT INTO fees VALUES (5, 0)")
    assert execute_sql(target, "INSERT INTO fees (amount) VALUES (1.234) RETURNING id") == [(2,)]
    run_migrate("cutover", target, source, expected_error="the sides differ")
    execute_sql(target, "UPDATE fees SET amount = 0.50 + id")
    run_migrate("cutover", target, source)
    assert execute_sql(source, "INSERT INTO fees (amount) VALUES (1) RETURNING id") == [(3,)]


def test_split_keeps_foreign_keys_whole(start_server):
    source, target = start_server("tallydb"), start_server("tallydb")
    execute_sql(source, """CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (101);
        CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE)""")
    run_migrate("start", source, target, "--table", "accounts WHERE (id > 100)",
                "--table", "cards WHERE (id > 100)")
    run_migrate("start", source, target, "--table", "accounts", expected_error="is already moving")
    for values, cause in [("(1, 101)", "references a row that moves"), ("(101, 1)", "has no parent")]:
        execute_sql(source, f"INSERT INTO cards VALUES {values}")
        run_migrate("cutover", source, target, expected_error=cause)
        execute_sql(source, "DELETE FROM cards")
    run_migrate("cutover", source, target)
    execute_sql(source, "INSERT INTO cards VALUES (1, 101)")
    script = run_migrate("finish", source, target)
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        execute_sql(source, script)
    execute_sql(source, f"UPDATE cards SET account_id = 1; {script}")
    assert execute_sql(source, "SELECT * FROM accounts, cards") == [(1, 1, 1)]


@pytest.mark.parametrize("source_kind", ["postgresql", "tallydb"])
def test_cleanup_deletes_a_cycle_of_foreign_keys(start_server, source_kind):
    source, target = start_server(source_kind), start_server("tallydb")
    execute_sql(source, """CREATE TABLE accounts (id int PRIMARY KEY, card_id int);
        CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE RESTRICT);
        CREATE TABLE payments (id int PRIMARY KEY, card_id int REFERENCES cards,
                               refund_id int REFERENCES payments);
        INSERT INTO accounts VALUES (1, 1); INSERT INTO cards VALUES (1, 1);
        INSERT INTO payments VALUES (1, 1, 2), (2, 1, 1);
        ALTER TABLE accounts ADD FOREIGN KEY (card_id) REFERENCES cards ON DELETE SET NULL""")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    execute_sql(source, run_migrate("finish", source, target))
    assert [execute_sql(server, "TABLE accounts") for server in (source, target)] == [[], [(1, 1)]]


@pytest.mark.parametrize("source_kind", ["postgresql", "tallydb"])
def test_two_splits_and_a_return_share_no_id(start_server, source_kind):
    source, *targets = start_server(source_kind), start_server("tallydb"), start_server("tallydb")
    execute_sql(source, "CREATE TABLE entries (id serial, shard int, PRIMARY KEY (id, shard))")
    ids = []

    def insert_rows(server, shard):
        ids.extend(execute_sql(
            server, f"INSERT INTO entries (shard) SELECT {shard} FROM generate_series(1, 7) RETURNING id"))

    for shard, target in enumerate(targets):
        insert_rows(source, shard)
        run_migrate("start", source, target, f"--name=s{shard}", f"--table=entries WHERE (shard = {shard})")
    for shard, target in enumerate(targets):
        for first, second in [(source, target), (target, source), (source, target)][:3 - 2 * shard]:
            run_migrate("cutover", first, second, f"--name=s{shard}")
            insert_rows(second, shard)
            insert_rows(source, 9)
        execute_sql(source, run_migrate("finish", source, target, f"--name=s{shard}"))
    for server in (source, *targets):
        insert_rows(server, 9)
        assert execute_sql(server, "SELECT tgname FROM pg_trigger") == []
    assert len(set(ids)) == len(ids)


def test_omitted_large_value_stops_the_cutover(start_server):
    source, target = start_server("postgresql"), start_server("tallydb")
    execute_sql(source, """CREATE TABLE documents (id int PRIMARY KEY, body text);
        INSERT INTO documents SELECT 1, string_agg(md5(part::text), '') FROM generate_series(1, 300) part""")
    run_migrate("start", source, target, "--table", "documents WHERE (id > 100)")
    execute_sql(source, "UPDATE documents SET id = 101")
    run_migrate("cutover", source, target, expected_error="needs REPLICA IDENTITY FULL")


def test_comparison_detects_a_truncation_after_its_snapshot(start_server):
    """PostgreSQL's snapshot then reads no rows, which is not a difference between the sides."""
    source, target = start_server("postgresql"), start_server("tallydb")
    execute_sql(source, """CREATE TABLE fees (id int PRIMARY KEY); INSERT INTO fees VALUES (1);
        CREATE TABLE accounts (id int PRIMARY KEY)""")
    run_migrate("start", source, target)
    with target.connect() as connection:
        connection.execute("BEGIN; LOCK accounts")
        process = start_migrate("compare", source, target, "--jobs", "1")
        wait_until(lambda: execute_sql(target, "SELECT pid FROM pg_locks WHERE NOT granted"),
                   "the comparison waits for the lock")
        execute_sql(source, "TRUNCATE fees")
    assert "was rewritten after the snapshot" in process.communicate(timeout=60)[0]


@pytest.mark.parametrize("step", ["cutover", "reverse", "finish"])
def test_interrupted_cutover_can_be_canceled(start_server, step):
    """A lock on a sequence delays the cutover behind its fence."""
    source, target = start_server("tallydb"), start_server("tallydb")
    execute_sql(source, f"{EXTRA_SCHEMA}; CREATE SEQUENCE locked")
    run_migrate("start", source, target)
    with source.connect() as connection:
        connection.execute("BEGIN; SELECT nextval('locked')")
        run_migrate("cutover", source, target, expected_error="The source accepts writes")
        with start_migrate("cutover", source, target) as process, source.connect() as observer:
            query = "SELECT FROM pg_namespace WHERE obj_description(oid, 'pg_namespace') ~ 'stopped'"
            while process.poll() is None and not observer.execute(query).rowcount:
                pass
            process.kill()
    if step == "cutover":
        target.kill()
        run_migrate("cutover", source, target, expected_error="The source accepts writes")
    else:
        run_migrate(*(("cutover", target, source) if step == "reverse" else (step, source, target)))
        assert_is_fenced(target, ADD_NOTE)
    assert execute_sql(source, ADD_NOTE) == [(3,)]
