"""Random DDL: compared with PostgreSQL, and checked for consistency beside concurrent writes."""

import concurrent.futures
import random
import threading

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until

TABLES = ("t", "u", "v")
COLUMNS = ("a", "b", "c", "d")
OBJECT_QUERY = """
    SELECT relname::text, relkind::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname = 'public'
    UNION ALL SELECT conname || ' of ' || conrelid::regclass::text, contype::text || convalidated::text
        FROM pg_constraint c JOIN pg_namespace n ON n.oid = connamespace WHERE nspname = 'public'"""


def generate_statement(generator, step_index):
    choose = generator.choice
    table, other_table = choose(TABLES), choose(TABLES)
    column, other_column = generator.sample(COLUMNS, 2)
    name, old_name = f"n{step_index % 7}", f"n{generator.randrange(7)}"
    value, cascade = choose(["1", "2", "3", "4", "NULL"]), choose(["", "CASCADE"])
    integer_type = choose(["smallint", "int", "bigint"])
    action = choose(["NO ACTION", "CASCADE", "SET NULL"])
    constraint = choose(["", "", "NOT NULL", f"CHECK ({column} < 4)"])
    alter_action = choose([
        f"ADD {column} {integer_type} DEFAULT {value} {constraint}",
        f"DROP {column} {cascade}", f"RENAME {column} TO {other_column}", f"RENAME TO {other_table}",
        f"ALTER {column} SET DEFAULT {value}", f"ALTER {column} {choose(['SET', 'DROP'])} NOT NULL",
        f"ALTER {column} TYPE {integer_type} {choose(['', f'USING {other_column} + 1'])}",
        f"ADD CONSTRAINT {name} PRIMARY KEY ({choose([column, f'{column}, {other_column}'])})",
        f"ADD CONSTRAINT {name} UNIQUE ({column})",
        f"ADD CONSTRAINT {name} CHECK ({column} <> {other_column} + 2) {choose(['', 'NOT VALID'])}",
        f"ADD CONSTRAINT {name} FOREIGN KEY ({column}) REFERENCES {other_table} ON DELETE {action}",
        f"DROP CONSTRAINT {old_name} {cascade}", f"VALIDATE CONSTRAINT {old_name}",
        f"RENAME CONSTRAINT {old_name} TO {name}"])
    statements_and_weights = [
        (f"CREATE TABLE {table} (a int, b {integer_type} DEFAULT {value}, c int)", 3),
        (f"DROP TABLE {table} {cascade}", 0.5), (f"TRUNCATE {table} {cascade}", 0.5),
        (f"ALTER TABLE {table} {alter_action}", 14),
        (f"CREATE {choose(['', 'UNIQUE'])} INDEX {name} ON {table} ({column} {choose(['', 'DESC'])}) "
         f"{choose(['', f'WHERE {other_column} > 1'])}", 2),
        (f"DROP INDEX {old_name}", 1),
        (f"INSERT INTO {table} ({column}, {other_column}) VALUES ({value}, {generator.randrange(6)})", 10),
        (f"UPDATE {table} SET {column} = {value} WHERE {other_column} = 2", 2),
        (f"DELETE FROM {table} WHERE {column} = {value}", 2),
        (f"SELECT * FROM {table} WHERE {column} = {value} AND {other_column} > 1", 3),
        (choose(["BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s"]), 3)]
    return generator.choices(*zip(*statements_and_weights))[0]


def run_statement(connection, statement):
    """Returns the sorted rows, command tag or error. An error in a block undoes only its statement."""
    needs_savepoint = connection.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS
    if needs_savepoint:
        connection.execute("SAVEPOINT statement")
    try:
        cursor = connection.execute(statement)
        return sorted(map(repr, cursor)) if cursor.description else cursor.statusmessage
    except psycopg.DatabaseError as error:
        if needs_savepoint:
            connection.execute("ROLLBACK TO statement")
        return error


def compare_with_postgresql(group, postgresql, seed):
    generator, history = random.Random(seed), []
    options = {"prepare_threshold": None}
    with group.connect(**options) as actual, postgresql.connect(**options) as expected:
        def compare(statement):
            """A statement with two faults can report either, so errors are equal unless one is internal."""
            results = [run_statement(connection, statement) for connection in (actual, expected)]
            if all(isinstance(result, psycopg.Error) and result.sqlstate[:2] != "XX" for result in results):
                return False
            assert results[0] == results[1], f"seed={seed}:\n" + ";\n".join(history + [statement])
            return True

        compare(f"DROP TABLE IF EXISTS {', '.join(TABLES)}")
        for step_index in range(300):
            statement = generate_statement(generator, step_index)
            if compare(statement):
                history.append(statement)
                for query in [OBJECT_QUERY] + [f"SELECT * FROM {table}" for table in TABLES]:
                    compare(query)
        assert len(history) > 30


@pytest.mark.parametrize("seeds", [range(3), pytest.param(range(3, 200), marks=pytest.mark.long)], ids=str)
def test_random_ddl_has_the_effects_that_it_has_on_postgresql(single_node_group, postgresql, seeds):
    for seed in seeds:
        compare_with_postgresql(single_node_group, postgresql, seed)


def test_schema_changes_under_load_lose_no_write(module_group):
    """Writers keep the sum at zero. Readers on the primary and a replica check it through each index."""
    with module_group.connect() as connection:
        connection.execute("""
            CREATE TABLE busy (id int PRIMARY KEY, balance int NOT NULL, update_count int NOT NULL);
            INSERT INTO busy SELECT i, 0, 0 FROM generate_series(1, 2000) i""")
    module_group.wait_for_replicas()
    should_stop = threading.Event()
    retryable_errors = (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected)

    def write(seed):
        generator, commit_count = random.Random(seed), 0
        with module_group.connect() as client:
            while not should_stop.is_set():
                try:
                    with client.transaction():
                        for row_id, amount in zip(sorted(generator.sample(range(1, 2001), 2)), (-3, 3)):
                            client.execute("""
                                UPDATE busy SET balance = balance + %s, update_count = update_count + 1
                                WHERE id = %s""", (amount, row_id))
                    commit_count += 1
                except retryable_errors:
                    pass
        return commit_count

    def read(role, level):
        with module_group.connect(target_session_attrs=role) as client:
            while not should_stop.is_set():
                try:
                    client.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT 1")
                    for condition in ("id > 0", "balance BETWEEN -1000000 AND 1000000"):
                        query = f"SELECT count(*), sum(balance) FROM busy WHERE {condition}"
                        assert client.execute(query).fetchone() == (2000, 0)
                except retryable_errors:
                    pass
                client.rollback()

    with concurrent.futures.ThreadPoolExecutor(8) as executor, module_group.connect() as connection:
        writers = [executor.submit(write, seed) for seed in range(4)]
        readers = [executor.submit(read, role, level)
                   for role in ("primary", "standby") for level in ("READ COMMITTED", "REPEATABLE READ")]
        try:
            for statement in 5 * [
                    "CREATE INDEX CONCURRENTLY by_balance ON busy (balance)",
                    "ALTER TABLE busy ADD note text DEFAULT 'x'",
                    "ALTER TABLE busy ALTER balance TYPE numeric",
                    "ALTER TABLE busy DROP CONSTRAINT busy_pkey, ADD PRIMARY KEY (id)",
                    "DROP INDEX by_balance",
                    "CREATE INDEX by_balance ON busy (balance DESC)",
                    "ALTER TABLE busy DROP note, ALTER balance TYPE int",
                    "DROP INDEX CONCURRENTLY by_balance"]:
                connection.execute(statement)
        finally:
            should_stop.set()
        for reader in readers:
            reader.result()
        commit_count = sum(writer.result() for writer in writers)
        assert query_value(connection, "SELECT sum(update_count) FROM busy") == 2 * commit_count > 0


def test_ddl_that_waits_for_a_prepared_transaction_lets_other_statements_run(module_group, fail_over):
    with module_group.connect() as connection:
        connection.execute("CREATE TABLE waited (id int PRIMARY KEY)")
        connection.execute("BEGIN; INSERT INTO waited VALUES (0); CREATE TABLE reserved ()")
        connection.execute("PREPARE TRANSACTION 'ddl'")
    fail_over()
    with (module_group.connect(options="-c lock_timeout=0") as migration,
          module_group.connect() as connection, concurrent.futures.ThreadPoolExecutor(1) as executor):
        future = executor.submit(migration.execute, "ALTER TABLE waited ADD note text DEFAULT 'x'")
        query = "SELECT count(*) FROM tallydb_lock_waits WHERE blocking_gid = 'ddl'"
        wait_until(lambda: query_value(connection, query), "ALTER TABLE waits for the prepared transaction")
        for row_id in range(1, 100):
            connection.execute("INSERT INTO waited VALUES (%s)", (row_id,))
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("SET LOCAL lock_timeout = 50; CREATE TABLE reserved ()")
        assert not future.done()
        connection.execute("COMMIT PREPARED 'ddl'")
        future.result()
        assert query_value(connection, "SELECT count(note) FROM waited") == 100
        assert query_value(connection, "SELECT count(*) FROM reserved") == 0


def test_unnamed_statement_that_waits_for_ddl_returns_the_new_columns(single_node_group):
    with (single_node_group.connect() as editor, single_node_group.connect() as reader,
          concurrent.futures.ThreadPoolExecutor() as executor):
        editor.execute("CREATE TABLE rates (id int); INSERT INTO rates VALUES (1)")
        editor.execute("BEGIN; ALTER TABLE rates ALTER id TYPE bigint, ADD rate int DEFAULT 7")
        cursor = executor.submit(reader.execute, "SELECT * FROM rates WHERE id = %s", [1], binary=True)
        wait_until(lambda: query_value(editor, "SELECT count(*) FROM tallydb_lock_waits"), "the reader waits")
        editor.execute("COMMIT")

        assert cursor.result().fetchall() == [(1, 7)]
        editor.execute("DROP TABLE rates")
