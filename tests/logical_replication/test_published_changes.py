"""The content and order of the stream, and the statements that select it."""

import concurrent.futures

import psycopg
import psycopg2
import pytest

from logical_replication.pgoutput_consumer import Consumer, open_replication_cursor
from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY
from support.replica_group import query_value
from support.waiting import wait_until


@pytest.fixture
def group(start_group):
    return start_group(1)


@pytest.fixture
def connection(group):
    with group.connect() as connection:
        yield connection


def format_changes(consumer):
    return [" ".join([kind, name, *(",".join(map(str, row.values())) for row in rows if row)])
            for kind, name, *rows in consumer.changes]


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return error.sqlstate


def test_changes_keep_execution_order(group, connection):
    connection.execute("""CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE);
        CREATE TABLE child (id int REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE, note text);
        ALTER TABLE child REPLICA IDENTITY FULL; CREATE PUBLICATION capture FOR ALL TABLES""")
    consumer = Consumer(group)
    connection.execute("""INSERT INTO t VALUES (2, 'b'), (1, 'a'); UPDATE t SET code = 'x' WHERE id = 2;
        UPDATE t SET code = 'b' WHERE id = 1;
        INSERT INTO t VALUES (2, 'a') ON CONFLICT (id) DO UPDATE SET code = excluded.code;
        INSERT INTO child VALUES (1, 'n'); UPDATE t SET id = 3 WHERE id = 1; DELETE FROM t WHERE id = 3""")
    consumer.read_changes()
    assert format_changes(consumer) == [
        "I t 2,b", "I t 1,a", "U t 2,x", "U t 1,b", "U t 2,a", "I child 1,n", "U t 1,None 3,b",
        "U child 1,n 3,n", "D t 3,None", "D child 3,n"]


@pytest.mark.parametrize("clause, expected_changes", [
    ("t", ["I low 1,a,s", "U low 1,None,None 5,a,s", "D low 5,None,None", "I high 15,a,s",
           "U high 15,None,None 19,a,s", "T low", "T high"]),
    ("t (id, note) WHERE (id BETWEEN 2 AND 16) WITH (publish_via_partition_root)",
     ["I t 5,a", "D t 5,None", "I t 15,a", "D t 15,None", "T t"]),
    ("high WHERE (id IN (15, 16) AND upper(note) LIKE 'A%') WITH (publish = 'insert')", ["I high 15,a,s"]),
])
def test_rows_move_across_filters_and_partitions(group, connection, clause, expected_changes):
    connection.execute(f"""CREATE TABLE t (id int PRIMARY KEY, note text, pin text) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF t FOR VALUES FROM (10) TO (20);
        CREATE PUBLICATION capture FOR TABLE {clause}; ALTER TABLE t RENAME id TO key""")
    consumer = Consumer(group)
    connection.execute("""INSERT INTO t VALUES (1, 'a', 's'); UPDATE t SET key = 5; UPDATE t SET key = 15;
                          UPDATE t SET key = 19; TRUNCATE t""")
    consumer.read_changes()
    assert format_changes(consumer) == expected_changes


def test_rollback_shortens_spilled_list(group, connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE PUBLICATION capture FOR TABLE t")
    consumer = Consumer(group)
    insert = "INSERT INTO t SELECT id, repeat('x', 1000) FROM generate_series({}, {}) id".format
    connection.execute(f"""BEGIN; {insert(1, 3000)}; SAVEPOINT a; {insert(3001, 50000)}; ROLLBACK TO a;
        {insert(60001, 60300)}; ROLLBACK TO a; {insert(70001, 70200)}; COMMIT""")
    lsns = [lsn for lsn, payload in consumer.read_changes() if payload[:1] in b"IC"]
    assert [int(change[3]["id"]) for change in consumer.changes] == [*range(1, 3001), *range(70001, 70201)]
    assert lsns == sorted(set(lsns))


@pytest.mark.parametrize("statement, expected_changes", [
    ("SELECT 1", []),
    ("UPDATE t SET balance = balance * 2", ["U t 1,105 1,210"]),
    ("SAVEPOINT a; UPDATE t SET balance = balance * 2; ROLLBACK TO a", []),
    ("DELETE FROM t", ["D t 1,105"]),
    ("ALTER TABLE t ALTER balance TYPE numeric", []),
    ("TRUNCATE t", ["T t"]),
])
def test_reservation_is_listed_once(group, connection, statement, expected_changes):
    connection.execute("""CREATE TABLE t (id int PRIMARY KEY, balance int) WITH (row_locking = escrow);
        ALTER TABLE t REPLICA IDENTITY FULL; CREATE PUBLICATION capture FOR TABLE t;
        INSERT INTO t VALUES (1, 70)""")
    consumer = Consumer(group, table_names=["t"])
    for delta in (10, 20):
        connection.execute(f"""BEGIN; UPDATE t SET balance = balance + {delta} WHERE id = 1;
                               PREPARE TRANSACTION '{delta}'""")
    for delta in (20, 10):
        connection.execute(f"COMMIT PREPARED '{delta}'")
    connection.execute(f"BEGIN; UPDATE t SET balance = balance + 5 WHERE id = 1; {statement}; COMMIT")
    consumer.read_changes()
    assert format_changes(consumer) == [
        "U t 1,70 1,90", "U t 1,90 1,100", "U t 1,100 1,105", *expected_changes]


@pytest.mark.parametrize("statements, expected_changes", [
    ("ALTER TABLE t DETACH PARTITION p", []),
    ("ALTER TABLE t DETACH PARTITION p; UPDATE p SET balance = balance + 1", []),
    ("ALTER TABLE t DETACH PARTITION p; DELETE FROM p", []),
    ("ALTER TABLE p REPLICA IDENTITY NOTHING", []),
    ("ALTER TABLE p RENAME TO renamed", []),
    ("ALTER TABLE t ADD extra int DEFAULT 7", []),
    ("ALTER PUBLICATION capture DROP TABLE t", []),
    ("ALTER PUBLICATION capture SET (publish = 'insert')", []),
    ("DROP TABLE t", []),
    ("ALTER TABLE other REPLICA IDENTITY FULL; UPDATE t SET balance = balance + 1", ["U p 1,75 1,76"]),
    ("SAVEPOINT a; DROP TABLE t; ROLLBACK TO a; DELETE FROM t", ["D p 1,75"]),
])
@pytest.mark.parametrize("commit", ["COMMIT", "PREPARE TRANSACTION 'a'"])
def test_reservation_uses_definitions_of_its_statement(
        group, connection, statements, expected_changes, commit):
    connection.execute("""CREATE TABLE t (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id);
        CREATE TABLE p PARTITION OF t DEFAULT WITH (row_locking = escrow);
        ALTER TABLE p REPLICA IDENTITY FULL; CREATE TABLE other (id int);
        CREATE PUBLICATION capture FOR TABLE t, other; INSERT INTO t VALUES (1, 70)""")
    consumer = Consumer(group, table_names=["p"])
    connection.execute(f"""BEGIN; UPDATE t SET balance = balance + 5 WHERE id = 1; {statements};
                           INSERT INTO other VALUES (2); {commit}""")
    if commit != "COMMIT":
        connection.execute("COMMIT PREPARED 'a'")
    consumer.read_changes()
    assert format_changes(consumer) == ["U p 1,70 1,75", *expected_changes, "I other 2"]


def test_only_ddl_on_existing_permanent_objects_waits_for_other_reservations(group, connection):
    connection.execute("""CREATE TABLE t (id int PRIMARY KEY, balance int) WITH (row_locking = escrow);
        ALTER TABLE t REPLICA IDENTITY FULL; CREATE PUBLICATION capture FOR TABLE t;
        INSERT INTO t VALUES (1, 70)""")
    consumer = Consumer(group, table_names=["t"])
    connection.execute("BEGIN; UPDATE t SET balance = balance + 10; PREPARE TRANSACTION 'a'")
    connection.execute("SET lock_timeout = '50ms'")
    update = "BEGIN; UPDATE t SET balance = balance + 5"
    assert get_sqlstate(connection, f"{update}; ALTER PUBLICATION capture DROP TABLE t") == "55P03"
    connection.execute(f"""{update}; DROP TABLE IF EXISTS scratch; CREATE TEMPORARY TABLE scratch (id int);
        ALTER TABLE scratch ADD name text; TRUNCATE scratch; DROP TABLE scratch; COMMIT""")
    connection.execute("COMMIT PREPARED 'a'")
    consumer.read_changes()
    assert format_changes(consumer) == ["U t 1,70 1,75", "U t 1,75 1,85"]


def test_slot_does_not_wait_for_listed_prepares(group, connection):
    connection.execute("""CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE p PARTITION OF t DEFAULT; CREATE PUBLICATION capture FOR TABLE t""")
    for gid, row_ids in [("small", "0"), ("large", "generate_series(1, 50000)")]:
        connection.execute(f"BEGIN; INSERT INTO t SELECT {row_ids}; PREPARE TRANSACTION '{gid}'")
    connection.execute("CREATE TABLE later ()")
    group.kill()
    group.start()
    consumer = Consumer(group, table_names=["p"])
    with group.connect() as connection:
        connection.execute("COMMIT PREPARED 'large'")
        connection.execute("COMMIT PREPARED 'small'")
        consumer.read_changes()
        consumer.assert_table_is_equal(connection, "p")
    assert len(consumer.changes) == 50001


@pytest.mark.parametrize("statements, expected_sqlstate", [
    ("DECLARE c CURSOR FOR SELECT * FROM t FOR UPDATE; SELECT run_ddl(); FETCH ALL c", "55006"),
    ("SELECT id, run_ddl() FROM t FOR UPDATE", "55006"),
    ("UPDATE t SET balance = balance * 2 + run_ddl()", "55006"),
    ("DECLARE c CURSOR FOR SELECT * FROM other FOR UPDATE; SELECT run_ddl(); FETCH ALL c", None),
    ("DECLARE c CURSOR FOR SELECT * FROM t FOR UPDATE; CLOSE c; SELECT run_ddl()", None),
])
def test_ddl_converts_no_reservation_under_an_open_execution(connection, statements, expected_sqlstate):
    """A locking scan would skip the converted row as one that a later statement has updated."""
    connection.execute("""CREATE TABLE t (id int PRIMARY KEY, balance int) WITH (row_locking = escrow);
        CREATE TABLE other (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE other;
        INSERT INTO t VALUES (1, 10), (2, 20);
        CREATE FUNCTION run_ddl() RETURNS int LANGUAGE plpgsql
            AS $$BEGIN ALTER PUBLICATION capture SET (publish = 'insert'); RETURN 1; END$$""")
    connection.execute("BEGIN; UPDATE t SET balance = balance + 5 WHERE id = 2")
    assert get_sqlstate(connection, statements) == expected_sqlstate


@pytest.mark.parametrize("is_prepared_first", [True, False])
def test_slot_waits_for_writer_that_predates_publication(group, connection, is_prepared_first):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
    with concurrent.futures.ThreadPoolExecutor() as executor, group.connect() as writer:
        writer.execute("BEGIN; INSERT INTO t VALUES (1)")
        if not is_prepared_first:
            publication = executor.submit(connection.execute, "CREATE PUBLICATION capture FOR TABLE t")
            with group.connect() as observer:
                wait_until(lambda: observer.execute("TABLE tallydb_lock_waits").rowcount, "a lock wait")
        writer.execute("INSERT INTO t VALUES (3); PREPARE TRANSACTION 'early'")
        if not is_prepared_first:
            publication.result()
    if is_prepared_first:
        connection.execute("CREATE PUBLICATION capture FOR TABLE t")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        creation = executor.submit(Consumer, group, table_names=["t"])
        wait_until(lambda: query_value(connection, "SELECT count(*) FROM tallydb_lock_waits"), "a lock wait")
        concurrent.futures.wait([creation], timeout=0.5)  # An exemption takes 0.2 s.
        connection.execute("COMMIT PREPARED 'early'")
    connection.execute("INSERT INTO t VALUES (2)")
    creation.result().read_changes()
    creation.result().assert_table_is_equal(connection, "t")


def test_publication_waits_only_for_transactions_that_precede_it(group, connection):
    """Otherwise its waits for the writers of each busy table add up. The slot waits for none."""
    connection.execute("""CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE second (id int PRIMARY KEY);
        CREATE TABLE third (id int PRIMARY KEY)""")

    def wait_for_lock_wait(table_name):
        query = "SELECT DISTINCT relation::text FROM tallydb_lock_waits"
        wait_until(lambda: connection.execute(query).fetchall() == [(table_name,)], table_name)

    with concurrent.futures.ThreadPoolExecutor() as executor, group.connect() as first_writer, \
            group.connect() as later_writer, group.connect() as third_writer, group.connect() as operator:
        first_writer.execute("BEGIN; INSERT INTO first VALUES (1)")
        third_writer.execute("BEGIN; INSERT INTO third VALUES (1)")
        creation = executor.submit(operator.execute, "CREATE PUBLICATION capture FOR ALL TABLES")
        wait_for_lock_wait("first")
        later_writer.execute("BEGIN; INSERT INTO second VALUES (1); INSERT INTO third VALUES (2)")
        first_writer.execute("COMMIT")
        wait_for_lock_wait("third")
        third_writer.execute("COMMIT")
        creation.result()
        consumer = Consumer(group, table_names=["first", "second", "third"])
        later_writer.execute("COMMIT")
    consumer.read_changes()
    assert format_changes(consumer) == ["I second 1", "I third 2"]
    for name in ("first", "second", "third"):
        consumer.assert_table_is_equal(connection, name)


def test_slot_does_not_wait_for_prepare_beside_ddl(group, connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE t")
    with group.connect() as writer:
        writer.execute("BEGIN; INSERT INTO t VALUES (1); CREATE TABLE own AS SELECT 1")
        connection.execute("CREATE TABLE other ()")
        writer.execute("PREPARE TRANSACTION 'payment'")
    consumer = Consumer(group, table_names=["t"])
    connection.execute("COMMIT PREPARED 'payment'")
    consumer.read_changes()
    assert format_changes(consumer) == ["I t 1"]


@pytest.mark.long
def test_positions_rise_in_commit_that_exceeds_one_entry(group, connection):
    connection.execute("CREATE TABLE t (id int); CREATE PUBLICATION capture FOR TABLE t")
    consumer = Consumer(group)
    connection.execute("BEGIN; INSERT INTO t SELECT generate_series(1, 600000); PREPARE TRANSACTION 'large'")
    for _ in range(3):
        connection.execute("INSERT INTO t VALUES (0)")
    connection.execute("COMMIT PREPARED 'large'")
    group.kill()
    group.start()
    lsns = [lsn for lsn, payload in consumer.read_changes() if payload[:1] in b"IC"]
    assert len(lsns) == 600007 and lsns == sorted(set(lsns))


def test_changes_use_catalog_of_their_time(group, connection):
    connection.execute("""CREATE TYPE state AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, old state);
                          CREATE PUBLICATION capture FOR TABLES IN SCHEMA public""")
    consumer = Consumer(group)
    connection.execute("""BEGIN; INSERT INTO t VALUES (1, 'open'); ALTER TABLE t ADD new int DEFAULT 7;
        SAVEPOINT a; INSERT INTO t VALUES (9); ROLLBACK TO a; UPDATE t SET old = NULL;
        ALTER TABLE t DROP old; TRUNCATE t; ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (2);
        CREATE TABLE t AS SELECT 'x' AS note; DROP TABLE t; PREPARE TRANSACTION 'ddl'""")
    connection.execute("COMMIT PREPARED 'ddl'")
    connection.execute("INSERT INTO u VALUES (3); CREATE TEMP TABLE unpublished AS SELECT 1")
    connection.execute("DROP TABLE u; DROP TYPE state")
    consumer.read_changes()
    assert format_changes(consumer) == ["I t 1,open", "U t 1,None,7", "T t", "I u 2,7", "I t x", "I u 3,7"]


def test_wide_values_and_equal_rows_are_complete(group, connection):
    connection.execute("""CREATE TABLE wide (id int PRIMARY KEY, body text); CREATE TABLE bag (a int, b int);
        ALTER TABLE bag REPLICA IDENTITY FULL; CREATE PUBLICATION capture FOR ALL TABLES; CREATE SEQUENCE s;
        INSERT INTO wide VALUES (1, repeat('x', 3000000)); INSERT INTO bag VALUES (1, 2), (1, 2)""")
    consumer = Consumer(group, table_names=["wide", "bag"])
    connection.execute("UPDATE wide SET id = 2; DELETE FROM bag WHERE nextval('s') = 1")
    with connection.cursor().copy("COPY bag FROM STDIN") as copy:
        copy.write("3\t4\n" * 40000)
    connection.execute("MERGE INTO bag USING wide ON b = id WHEN MATCHED THEN UPDATE SET a = 5")
    consumer.read_changes()
    for name in ["wide", "bag"]:
        consumer.assert_table_is_equal(connection, name)


@pytest.mark.long
def test_update_of_row_that_fills_log_record(start_group):
    group = start_group(1, memory_budget_mb=4096)
    with group.connect() as connection:
        connection.execute("""CREATE TABLE t (id int PRIMARY KEY, a text, b text);
            INSERT INTO t VALUES (1, repeat('a', 50000000), repeat('b', 50000000));
            CREATE PUBLICATION capture FOR TABLE t""")
        consumer = Consumer(group, table_names=["t"])
        connection.execute("UPDATE t SET id = 2; INSERT INTO t VALUES (3)")
        consumer.read_changes()
        consumer.assert_table_is_equal(connection, "t")


def test_recreated_publication_stops_stream(group, connection):
    connection.execute("CREATE TABLE t (id int); CREATE PUBLICATION capture FOR TABLE t")
    consumer = Consumer(group)
    connection.execute("DROP PUBLICATION capture; INSERT INTO t VALUES (1)")
    connection.execute("CREATE PUBLICATION capture FOR TABLE t")
    with pytest.raises(psycopg2.errors.UndefinedObject):
        consumer.read_changes()


def test_publication_statements_match_postgresql(group, connection, postgresql):
    statements = """CREATE TABLE t (id int PRIMARY KEY, a int, b text); CREATE TABLE keyless (a int);
        CREATE SCHEMA s; CREATE TABLE s.u (id int); CREATE VIEW v AS SELECT 1; INSERT INTO t VALUES (1);
        INSERT INTO keyless VALUES (1); CREATE PUBLICATION p FOR TABLE t (id, a) WHERE (a > 0), keyless;
        CREATE PUBLICATION p; UPDATE t SET a = 1; DELETE FROM keyless; ALTER TABLE t DROP a;
        ALTER TABLE t ALTER a TYPE bigint; ALTER TABLE t SET UNLOGGED; ALTER TABLE t RENAME a TO c;
        ALTER PUBLICATION p ADD TABLE t; ALTER PUBLICATION p ADD TABLE v; ALTER PUBLICATION p DROP TABLE s.u;
        CREATE PUBLICATION q FOR TABLE t WHERE (random() > 0); CREATE PUBLICATION q FOR TABLE t (id, id);
        CREATE PUBLICATION q WITH (publish = 'merge'); CREATE PUBLICATION q FOR TABLES IN SCHEMA s;
        ALTER PUBLICATION q SET (publish = update);
        ALTER PUBLICATION q SET (publish = 'insert, delete'); ALTER PUBLICATION q RENAME TO p;
        ALTER PUBLICATION q RENAME TO r; COMMENT ON PUBLICATION r IS 'note'; DROP TABLE keyless;
        CREATE PUBLICATION e FOR ALL TABLES; ALTER PUBLICATION e SET TABLE t; DROP PUBLICATION e;
        DROP PUBLICATION e; DROP PUBLICATION IF EXISTS e; CREATE ROLE keeper SUPERUSER;
        ALTER PUBLICATION p OWNER TO keeper; ALTER PUBLICATION r OWNER TO keeper; DROP ROLE keeper"""

    def describe_publications(server):
        def run_program(name, *arguments):
            return run_command(POSTGRESQL_BIN_DIRECTORY / name, *arguments,
                               env=server.get_environment()).stdout

        return ([line for line in run_program("pg_dump", "-s").splitlines() if "PUBLICATION" in line],
                run_program("psql", "-XA", "-c", r"\dRp", "-c", r"\dRp+", "-c", r"\d t",
                            "-c", "TABLE pg_publication_tables ORDER BY 1").splitlines())

    with postgresql.connect() as reference:
        for statement in statements.split(";"):
            assert get_sqlstate(connection, statement) == get_sqlstate(reference, statement), statement
    assert describe_publications(group) == describe_publications(postgresql)


def test_invalid_replication_commands_are_refused(group):
    cursor = open_replication_cursor(group)
    cursor.execute("CREATE_REPLICATION_SLOT s LOGICAL pgoutput NOEXPORT_SNAPSHOT")
    options = "proto_version '1', publication_names 'missing'"
    for command, expected_sqlstate in [
        ("CREATE_REPLICATION_SLOT s LOGICAL pgoutput", "42710"),
        ('CREATE_REPLICATION_SLOT "S" LOGICAL pgoutput', "42602"),
        ('CREATE_REPLICATION_SLOT "t', "42601"),
        ("CREATE_REPLICATION_SLOT t LOGICAL test_decoding", "0A000"),
        ("CREATE_REPLICATION_SLOT t TEMPORARY PHYSICAL", "0A000"),
        ("CREATE_REPLICATION_SLOT t LOGICAL pgoutput (TWO_PHASE)", "0A000"),
        ("DROP_REPLICATION_SLOT t", "42704"),
        ("START_REPLICATION 0/0", "0A000"),
        ("START_REPLICATION SLOT s LOGICAL 0/0", "22023"),
        (f"START_REPLICATION SLOT s LOGICAL 0/0 ({options})", "42704"),
        (f"START_REPLICATION SLOT s LOGICAL F/0 ({options})", "55000"),
    ]:
        with pytest.raises(psycopg2.Error) as error:
            cursor.execute(command)
        assert error.value.pgcode == expected_sqlstate, command


def test_exported_snapshot_lasts_for_its_transaction(group, connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1)")
    with group.connect(autocommit=False) as exporter:
        name = query_value(exporter, "SELECT pg_export_snapshot()")
        begin, import_snapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ", f"SET TRANSACTION SNAPSHOT '{name}'"
        connection.execute("UPDATE t SET a = 2")
        connection.execute(f"{begin}; {import_snapshot}")
        assert query_value(connection, "SELECT a FROM t WHERE id = 1") == 1
        assert get_sqlstate(connection, "UPDATE t SET a = 3 WHERE id = 1") == "40001"
        assert get_sqlstate(connection, f"{begin}; TABLE t; {import_snapshot}") == "25001"
        assert get_sqlstate(connection, f"BEGIN; {import_snapshot}") == "0A000"
        exporter.commit()
        assert get_sqlstate(connection, f"{begin}; {import_snapshot}") == "22023"
