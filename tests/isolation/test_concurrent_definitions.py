"""A statement that waits for uncommitted or prepared DDL must not act on the earlier definitions."""

import concurrent.futures

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
CREATE TABLE entries (id int, account int REFERENCES accounts) PARTITION BY RANGE (id);
CREATE TABLE loaded (id int, account int); INSERT INTO loaded VALUES (1, 1);
CREATE TYPE state AS ENUM ('open'); CREATE TYPE pair AS (a text, b int); CREATE DOMAIN amount AS int;
CREATE TABLE orders (s state); INSERT INTO orders VALUES ('open');
"""
RENAME_LABEL = "ALTER TYPE state RENAME VALUE 'open' TO 'new'"
# By name: the first transaction, the statement that waits for it, and that statement's SQLSTATE.
CONFLICTS = {
    "attach": ("ALTER TABLE entries ATTACH PARTITION loaded DEFAULT", "DELETE FROM accounts", "23503"),
    "new_partition": ("CREATE TABLE rest PARTITION OF entries DEFAULT; INSERT INTO entries VALUES (1, 1)",
                      "DELETE FROM accounts", "23503"),
    "label": (RENAME_LABEL, "ALTER TABLE loaded ADD s state DEFAULT 'open'", "40001"),
    "attribute": ("ALTER TYPE pair DROP ATTRIBUTE a", "ALTER TABLE loaded ADD p pair DEFAULT '(x,1)'",
                  "40001"),
    "domain": ("ALTER DOMAIN amount ADD CHECK (VALUE > 0)", "ALTER TABLE loaded ADD a amount DEFAULT -1",
               "40001"),
    "second_use": ("ALTER TABLE orders ADD history state[] DEFAULT ARRAY[enum_first(NULL::state)]",
                   RENAME_LABEL, "0A000"),
}


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("name", CONFLICTS)
def test_statement_waits_and_fails(single_node_group, name, is_prepared):
    change, statement, expected_sqlstate = CONFLICTS[name]
    schema = f"{name}_{is_prepared}"
    with (concurrent.futures.ThreadPoolExecutor() as executor, single_node_group.connect() as second,
          single_node_group.connect() as first):
        first.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; {SCHEMA}")
        second.execute(f"SET search_path = {schema}")
        first.execute(f"BEGIN; {change}")
        if is_prepared:
            first.execute(f"PREPARE TRANSACTION '{schema}'")
        result = executor.submit(second.execute, statement)
        wait_until(lambda: result.done() or query_value(first, "SELECT bool_or(NOT granted) FROM pg_locks"),
                   "the second statement waits")
        first.execute(f"COMMIT PREPARED '{schema}'" if is_prepared else "COMMIT")
        with pytest.raises(psycopg.Error) as error:
            result.result()
        assert error.value.sqlstate == expected_sqlstate
        first.execute(f"DROP SCHEMA {schema} CASCADE")


def test_failover_keeps_prepared_definitions_and_an_unfinished_index(start_group):
    group = start_group()
    with concurrent.futures.ThreadPoolExecutor() as executor, group.connect() as builder:
        with group.connect() as connection:
            connection.execute(SCHEMA)
            connection.execute("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1)")
            connection.execute(f"BEGIN; {CONFLICTS['attach'][0]}; {RENAME_LABEL}; CREATE SCHEMA s;"
                               "UPDATE t SET a = 2; PREPARE TRANSACTION 'ddl'")
            connection.execute("BEGIN; LOCK t IN ROW EXCLUSIVE MODE")
            build = executor.submit(builder.execute, "CREATE UNIQUE INDEX CONCURRENTLY unfinished ON t (a)")
            wait_until(lambda: query_value(connection, "SELECT bool_or(NOT granted) FROM pg_locks"),
                       "the build waits")
            group.wait_for_primary().kill()
            connection.close()
        assert isinstance(build.exception(), psycopg.OperationalError)
    group.wait_for_primary()
    with group.connect() as connection:
        for statement in ("DELETE FROM accounts", "CREATE SCHEMA s", "CREATE TABLE u (s state)"):
            with pytest.raises(psycopg.errors.LockNotAvailable):
                connection.execute(f"SET LOCAL lock_timeout = 50; {statement}")
        connection.execute("COMMIT PREPARED 'ddl'")
        assert connection.execute("SELECT s::text, account FROM orders, entries").fetchall() == [("new", 1)]
        assert query_value(connection, "SELECT id FROM t WHERE a = 2") == 1
        for target in ("INDEX unfinished", "TABLE t"):
            with pytest.raises(psycopg.errors.UniqueViolation, match="could not create"):
                connection.execute(f"INSERT INTO t VALUES (2, 2); REINDEX {target}")
        connection.execute("REINDEX TABLE CONCURRENTLY t")
        assert query_value(connection, "SELECT count(*) FROM pg_index WHERE NOT indisvalid") == 1
        connection.execute("REINDEX INDEX unfinished")
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO t VALUES (2, 2)")


UNIQUE_INDEX = "CREATE UNIQUE INDEX first_index ON parent (a, b)"
# By name: the initial indexes, the first transaction, and the statement that waits for it.
PARTITION_CHANGES = {
    "attached_index": ("CREATE UNIQUE INDEX ON child (a, b)", "CREATE INDEX ON child (b)", UNIQUE_INDEX),
    "attached_twice": ("CREATE UNIQUE INDEX ON child (a, b)", UNIQUE_INDEX,
                       "CREATE UNIQUE INDEX second_index ON parent (a, b); DROP INDEX second_index"),
    "inherited_index": ("", f"{UNIQUE_INDEX}; DELETE FROM child", "CREATE INDEX ON parent (b)"),
    "trigger": ("", "CREATE INDEX ON child (b)",
                "CREATE TRIGGER t BEFORE INSERT ON parent FOR EACH ROW EXECUTE FUNCTION reject_row()"),
}


@pytest.mark.parametrize("name", PARTITION_CHANGES)
def test_index_creation_reverts_no_concurrent_change_of_a_partition(single_node_group, name):
    indexes, change, statement = PARTITION_CHANGES[name]
    options = f"-c search_path=partition_{name}"
    with (concurrent.futures.ThreadPoolExecutor() as executor,
          single_node_group.connect(options=options) as second,
          single_node_group.connect(options=options) as first):
        first.execute(f"""CREATE SCHEMA partition_{name};
            CREATE TABLE parent (a int, b int) PARTITION BY RANGE (a);
            CREATE TABLE child PARTITION OF parent DEFAULT; {indexes};
            CREATE FUNCTION reject_row() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN RAISE unique_violation; END'""")
        first.execute(f"BEGIN; {change}")
        result = executor.submit(second.execute, statement)
        wait_until(lambda: result.done() or query_value(first, "SELECT bool_or(NOT granted) FROM pg_locks"),
                   "the statement waits or completes")
        first.execute("COMMIT")
        result.result()

        assert query_value(first, """SELECT count(*) FROM pg_index WHERE indrelid = 'parent'::regclass
            AND indexrelid NOT IN (SELECT inhparent FROM pg_inherits)""") == 0
        with pytest.raises(psycopg.errors.UniqueViolation):
            first.execute("INSERT INTO child VALUES (1, 1), (1, 1)")
