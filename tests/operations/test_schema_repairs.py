"""The steps in CHANGELOG.md find and repair what schema changes have damaged in release 0.2.0."""

import concurrent.futures

import psycopg
import pytest

from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import query_value
from support.schema_races import adopt_index_during_reindex
from support.waiting import wait_until

pytestmark = pytest.mark.long
FIND_MISPLACED_KEYS = """
SELECT t.oid::regclass::text FROM pg_index JOIN pg_class i ON i.oid = indexrelid
JOIN pg_class t ON t.oid = indrelid WHERE indisprimary AND i.relfilenode <> t.relfilenode"""


@pytest.fixture
def old_group(start_group):
    return start_group(1, executable=get_release_executable("0.2.0"), sql_thread_count=3)


def restart_group(group, executable=TALLYDB_EXECUTABLE):
    group.stop()
    group.executable = executable
    group.start()


def stop_and_verify(group):
    group.stop()
    group.nodes[0].verify()


def test_misplaced_primary_key(old_group):
    with old_group.connect() as maintenance, old_group.connect() as migration:
        def damage_table():
            migration.execute("DROP TABLE IF EXISTS transfers")
            adopt_index_during_reindex(maintenance, migration, "transfers")
            return migration.execute(FIND_MISPLACED_KEYS).fetchall()
        assert any(damage_table() for _ in range(3000))
        migration.execute("INSERT INTO transfers VALUES (101, 1)")
    restart_group(old_group)
    with old_group.connect() as connection:
        assert connection.execute(FIND_MISPLACED_KEYS).fetchall() == [("transfers",)]
        for statement in ("TABLE transfers", "INSERT INTO transfers VALUES (102, 1)",
                          "COPY transfers TO STDOUT", "COPY transfers FROM STDIN"):
            with pytest.raises(psycopg.errors.IndexCorrupted):
                connection.execute(statement)
        connection.execute("ALTER TABLE transfers DROP CONSTRAINT transfers_id, ADD PRIMARY KEY (id)")
        assert connection.execute(FIND_MISPLACED_KEYS).fetchall() == []
        assert query_value(connection, "SELECT count(*) FROM transfers WHERE amount = 1") == 100
    stop_and_verify(old_group)


def test_keys_of_generated_column(old_group):
    function = "CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'"
    with old_group.connect() as connection:
        connection.execute(function.format("$1"))
        connection.execute("""
            CREATE TABLE users (number int, note text,
                                key int GENERATED ALWAYS AS (get_key(number)) STORED PRIMARY KEY);
            CREATE INDEX ON users ((-key)); INSERT INTO users VALUES (10), (11), (20)""")
        connection.execute(function.format("$1 / 10"))
        connection.execute("UPDATE users SET note = 'updated'")
    restart_group(old_group)
    with pytest.raises(AssertionError, match="users"):
        stop_and_verify(old_group)
    old_group.start()
    with old_group.connect() as connection:
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("ALTER TABLE users ALTER note TYPE text USING note || ''")  # A rewrite.
        connection.execute("ALTER TABLE users DROP CONSTRAINT users_pkey")
        assert connection.execute("SELECT key FROM users GROUP BY 1 HAVING count(*) > 1").fetchall() == [(1,)]
        connection.execute("DELETE FROM users WHERE number = 11; ALTER TABLE users ADD PRIMARY KEY (key)")
        assert query_value(connection, "SELECT number FROM users WHERE -key = -2") == 20
    stop_and_verify(old_group)


def test_renamed_label(old_group):
    with (concurrent.futures.ThreadPoolExecutor() as executor, old_group.connect() as writer,
          old_group.connect() as migration):
        migration.execute("CREATE TYPE state AS ENUM ('pending'); CREATE TABLE payments (state state UNIQUE)")
        writer.execute("SELECT; PREPARE add_payment(state) AS INSERT INTO payments VALUES ($1)")
        migration.execute("BEGIN; ALTER TYPE state RENAME VALUE 'pending' TO 'authorized'")
        insertion = executor.submit(writer.execute, "EXECUTE add_payment('pending')")
        wait_until(lambda: query_value(migration, "SELECT bool_or(NOT granted) FROM pg_locks"),
                   "the insertion waits")
        migration.execute("COMMIT")
        insertion.result()
    restart_group(old_group)
    with old_group.connect() as connection:
        find_labels = "SELECT state::text FROM payments WHERE state <> ALL (enum_range(NULL::state))"
        assert connection.execute(find_labels).fetchall() == [("pending",)]
        connection.execute("UPDATE payments SET state = 'authorized' WHERE state::text = 'pending'")
        assert connection.execute(find_labels).fetchall() == []
    stop_and_verify(old_group)


def test_index_of_function_in_parameter_default(old_group):
    function = "CREATE OR REPLACE FUNCTION get_size() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'"
    with old_group.connect() as connection:
        connection.execute(function.format(10))
        connection.execute("""
            CREATE FUNCTION get_bucket(int, int = get_size()) RETURNS int IMMUTABLE LANGUAGE sql
            AS 'SELECT $1 / $2';
            CREATE TABLE payments AS SELECT 100 AS amount; CREATE INDEX ON payments (get_bucket(amount))""")
        connection.execute(function.format(20))
    restart_group(old_group)
    with old_group.connect() as connection:
        count_rows = "SELECT count(*) FROM payments WHERE get_bucket(amount) = 5"
        assert query_value(connection, count_rows) == 0
        connection.execute("REINDEX TABLE payments")
        assert query_value(connection, count_rows) == 1


def test_exhausted_object_identifiers(old_group):
    labels = ",".join(f"'{index:x}{'x' * (index % 24)}'" for index in range(250))

    def consume_identifiers(_):
        with old_group.connect() as connection, pytest.raises(psycopg.errors.SequenceGeneratorLimitExceeded):
            while True:
                connection.execute(f"""DO $$ BEGIN FOR i IN 1..500 LOOP
                    CREATE TYPE pg_temp.state AS ENUM ({labels}); ROLLBACK; END LOOP; END $$""")

    create_table = ("CREATE TABLE {0} (id serial PRIMARY KEY, code int UNIQUE);"
                    "INSERT INTO {0} (code) VALUES (7)")
    with old_group.connect() as connection:
        connection.execute(create_table.format("postings"))
        connection.execute(create_table.format("dropped"))
        connection.execute("DROP TABLE dropped")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(consume_identifiers, range(3)))
    restart_group(old_group)
    with old_group.connect() as connection:
        connection.execute(create_table.format("payouts"))
        connection.execute("CREATE ROLE teller; REINDEX TABLE postings")
    # Before the finalization, the group can return to release 0.3.0.
    restart_group(old_group, get_release_executable("0.3.0"))
    with old_group.connect() as connection:
        for table in ("postings", "payouts"):
            assert connection.execute(f"SELECT * FROM {table} WHERE code = 7").fetchall() == [(1, 7)]
        connection.execute(create_table.format("refunds"))
    restart_group(old_group)
    stop_and_verify(old_group)


def test_definitions_of_previous_release(old_group):
    function = "CREATE OR REPLACE FUNCTION {}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}';"
    lookup = "SELECT id FROM accounts WHERE make_code(id) = 100"
    with old_group.connect() as connection:
        connection.execute(f"""
            CREATE EXTENSION pg_trgm; CREATE SCHEMA tenant; SET search_path = tenant;
            {function.format("add_offset", "$1 + 1")} {function.format("make_code", "add_offset($1)")}
            CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id, 'x' AS note;
            CREATE UNIQUE INDEX ON accounts (make_code(id));
            DROP FUNCTION add_offset; {function.format("add_offset", "$1 + 2")}
            CREATE VIEW documents AS SELECT to_jsonb(account) FROM accounts account;
            CREATE VIEW codes AS SELECT make_code::text % '3' FROM ROWS FROM (abs(1), make_code(1))""")
    restart_group(old_group)
    with old_group.connect() as writer, old_group.connect() as migration:
        writer.execute("SET search_path = tenant")
        assert query_value(writer, lookup) == 99
        writer.execute("REINDEX TABLE accounts")
        assert query_value(writer, lookup) == 98
        migration.execute("SET search_path = tenant;" + function.format("add_offset", "$1 + 3"))
        assert query_value(writer, lookup) == 97
        writer.execute("ALTER TABLE accounts DROP note CASCADE")
        definition = query_value(writer, "SELECT pg_get_viewdef('codes')")
        writer.execute(f"CREATE OR REPLACE VIEW codes AS {definition}")
        with pytest.raises(psycopg.errors.DependentObjectsStillExist):
            writer.execute("DROP EXTENSION pg_trgm")
    restart_group(old_group, get_release_executable("0.3.0"))
    with old_group.connect() as writer:
        writer.execute("SET search_path = tenant")
        assert query_value(writer, "SELECT count(*) FROM documents") == 500
        writer.execute("BEGIN; ALTER FUNCTION make_code RENAME TO get_code")
        assert query_value(writer, "TABLE codes") is False
        writer.execute("ROLLBACK")
    restart_group(old_group)
    with old_group.connect() as writer:
        writer.execute("SET search_path = tenant;" + function.format("add_offset", "$1 + 4"))
        assert query_value(writer, lookup) == 96
    stop_and_verify(old_group)
