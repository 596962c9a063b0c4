"""The same statements make TallyDB and PostgreSQL 15 publish the same pgoutput messages."""

import contextlib
import select

import psycopg
import pytest

from logical_replication.pgoutput_consumer import MessageReader, open_replication_cursor
from support.postgresql_server import PostgresqlServer
from support.waiting import wait_until

ITEMS = "CREATE TABLE items (id int PRIMARY KEY, amount bigint, note text);"
FILLED_ITEMS = ITEMS + "INSERT INTO items SELECT n, n * 10, 'n' || n FROM generate_series(1, 3) n;"
FULL_ITEMS = FILLED_ITEMS + "ALTER TABLE items REPLICA IDENTITY FULL;"
DAYS = """CREATE TABLE days (day int, id int, amount int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
    CREATE TABLE day1 PARTITION OF days FOR VALUES FROM (1) TO (2);
    CREATE TABLE day2 PARTITION OF days FOR VALUES FROM (2) TO (3);"""
DAY_WRITES = [
    "INSERT INTO days VALUES (1, 1, 1), (1, 2, 2), (2, 3, 3)", "INSERT INTO day2 VALUES (2, 4, 4)",
    "UPDATE days SET day = 2 WHERE id = 1", "UPDATE day1 SET amount = 7",
    "UPDATE days SET id = 9 WHERE id = 2",
    "DELETE FROM days WHERE id = 3", ("COPY days FROM STDIN", "1\t5\t5\n"),
    "CREATE TABLE day3 (LIKE days INCLUDING ALL); INSERT INTO day3 VALUES (3, 1, 1)",
    "ALTER TABLE days ATTACH PARTITION day3 FOR VALUES FROM (3) TO (4); INSERT INTO day3 VALUES (3, 2, 2)",
    "INSERT INTO day2 VALUES (2, 7, 7); ALTER TABLE days DETACH PARTITION day2",
    "TRUNCATE day1", "TRUNCATE days",
]
ALL_TABLES = "CREATE PUBLICATION first FOR ALL TABLES"

# By name: the schema with its publications, and the statements that follow the creation of the slot.
SCRIPTS = {
    "write_statements": (FULL_ITEMS + ALL_TABLES, [
        ("COPY items FROM STDIN", "4\t40\tfour\n5\t\\N\t\n"),
        "INSERT INTO items VALUES (1, 1), (6, 6) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1",
        "INSERT INTO items VALUES (1, 1), (7, 7) ON CONFLICT DO NOTHING",
        """MERGE INTO items USING (VALUES (2), (3), (8)) source (id) ON items.id = source.id
           WHEN MATCHED AND items.id = 2 THEN DELETE WHEN MATCHED THEN UPDATE SET note = NULL
           WHEN NOT MATCHED THEN INSERT VALUES (source.id)""",
        "UPDATE items SET amount = amount WHERE id = 1", "SELECT * FROM items FOR UPDATE",
        "CREATE INDEX ON items (amount)", "DELETE FROM items WHERE amount = 40",
        """WITH moved AS (DELETE FROM items WHERE id = 5 RETURNING id)
           INSERT INTO items SELECT id + 10 FROM moved""",
        "INSERT INTO items VALUES (20); DELETE FROM items WHERE id = 20",
        "INSERT INTO items VALUES (21), (1)", "CREATE TABLE copied AS SELECT * FROM items ORDER BY id",
        "CREATE VIEW cheap AS SELECT id, note FROM items WHERE amount < 7", "UPDATE cheap SET note = 'cheap'",
        "CREATE MATERIALIZED VIEW sums AS SELECT sum(amount) FROM items", "REFRESH MATERIALIZED VIEW sums",
        "CREATE TEMPORARY TABLE scratch AS TABLE items", "CREATE UNLOGGED TABLE unlogged AS TABLE items",
        "BEGIN", "CREATE TABLE loaded (id int)", ("COPY loaded FROM STDIN", "1\n2\n"), "TRUNCATE loaded",
        ("COPY loaded FROM STDIN", "3\n"), "COMMIT",
        "CREATE TABLE dropped (id int); INSERT INTO dropped VALUES (1); DROP TABLE dropped",
    ]),
    "definition_changes": (FULL_ITEMS + ALL_TABLES, [
        "ALTER TABLE items ADD fee numeric(5, 2) DEFAULT 1.5", "UPDATE items SET amount = 0 WHERE id = 1",
        "ALTER TABLE items DROP note", "DELETE FROM items WHERE id = 2",
        "UPDATE items SET fee = 2 WHERE id = 1;"
        "ALTER TABLE items ALTER amount TYPE numeric(9, 1) USING amount / 4.0;"
        "UPDATE items SET fee = 3 WHERE id = 3; ALTER TABLE items RENAME fee TO cost;"
        "INSERT INTO items VALUES (4)",
        "BEGIN", "ALTER TABLE items ADD first int DEFAULT 1", "SAVEPOINT attempt",
        "INSERT INTO items VALUES (5)", "ROLLBACK TO attempt", "INSERT INTO items VALUES (6)",
        "SAVEPOINT attempt", "ALTER TABLE items DROP first", "INSERT INTO items VALUES (7)",
        "ROLLBACK TO attempt", "INSERT INTO items VALUES (8)", "COMMIT",
        """DO $$ BEGIN ALTER TABLE items ADD second int DEFAULT 2;
           BEGIN INSERT INTO items VALUES (9), (1); EXCEPTION WHEN unique_violation THEN NULL; END;
           INSERT INTO items VALUES (10); END $$""",
        "CREATE SCHEMA moved; ALTER TABLE items SET SCHEMA moved; INSERT INTO moved.items VALUES (11)",
        "ALTER SCHEMA moved RENAME TO renamed", "INSERT INTO renamed.items VALUES (12)",
        "BEGIN; ALTER TABLE renamed.items RENAME TO goods; INSERT INTO renamed.goods VALUES (13);"
        "PREPARE TRANSACTION 'rename'", "CREATE TABLE other AS SELECT 1 AS id", "COMMIT PREPARED 'rename'",
        "INSERT INTO renamed.goods VALUES (14); DROP SCHEMA renamed CASCADE",
    ]),
    "enum_changes": ("""
        CREATE TYPE state AS ENUM ('new'); CREATE TABLE jobs (state state, states state[]);""" + ALL_TABLES, [
        "INSERT INTO jobs VALUES ('new', '{new}')", "ALTER TYPE state ADD VALUE 'done' BEFORE 'new'",
        "INSERT INTO jobs VALUES ('done', '{new,done}')",
        "INSERT INTO jobs VALUES ('new')", "DROP TABLE jobs; DROP TYPE phase",
    ]),
    "types": ("""
        CREATE DOMAIN cents AS numeric(9, 2); CREATE DOMAIN debit AS cents; CREATE DOMAIN ids AS int[];
        CREATE TABLE samples (a bool, b int2, c float4, d float8, e numeric, f char(3), g varchar(4), h bytea,
            i date, j time(2), k timestamp, l timestamptz(3), m interval, n uuid, o json, p jsonb, q text[],
            r cents, s debit, t ids, u serial, v int GENERATED ALWAYS AS (b + 1) STORED, w cents[]);
        ALTER TABLE samples REPLICA IDENTITY FULL;""" + ALL_TABLES, [
        r"""INSERT INTO samples VALUES (true, -1, 0.1, 1e-300, 1.500, 'é', 'b ', '\x00ff', '2020-02-29',
            '01:02:03.456', '-infinity', '2020-01-01 00:00:00.1234+02', '1 mon -2 days 3 s',
            'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"b": 1,  "a": 2}', '{"b": 1.0, "a": [2]}',
            '{"a,b",NULL}', 1.5, 2, '{1}', DEFAULT, DEFAULT, '{1}')""",
        "UPDATE samples SET e = 'NaN', d = '-0'", "DELETE FROM samples",
    ]),
    "key_representations": ("""
        CREATE TABLE rates (rate numeric, code bpchar, value float8, period interval, note text,
                            PRIMARY KEY (code, rate, value, period));""" + ALL_TABLES, [
        "INSERT INTO rates VALUES (1.50, 'a ', 0, '24 h')", "UPDATE rates SET note = 'x'",
        "UPDATE rates SET rate = 1.5", "UPDATE rates SET code = 'a'", "UPDATE rates SET value = '-0'",
        "UPDATE rates SET period = '1 day'", "DELETE FROM rates WHERE rate = 1.5000 AND code = 'a  '",
    ]),
    "identity_index": (FILLED_ITEMS + """ALTER TABLE items ALTER note SET NOT NULL;
        CREATE UNIQUE INDEX notes ON items (note) INCLUDE (amount);
        ALTER TABLE items REPLICA IDENTITY USING INDEX notes;""" + ALL_TABLES, [
        "UPDATE items SET id = 9, amount = 0 WHERE id = 1", "UPDATE items SET note = 'x' WHERE id = 2",
        "ALTER TABLE items ALTER note DROP NOT NULL", "REINDEX TABLE items", "DELETE FROM items WHERE id = 3",
        "ALTER TABLE items ALTER note TYPE varchar(5)", "UPDATE items SET note = 'y' WHERE id = 2",
        "DROP INDEX notes", "DELETE FROM items", "ALTER TABLE items REPLICA IDENTITY NOTHING",
        "UPDATE items SET amount = 1", "INSERT INTO items VALUES (5, 5, 'five')",
    ]),
    "triggers_and_cascades": (FILLED_ITEMS + """
        CREATE TABLE parts (id int PRIMARY KEY,
                            item_id int REFERENCES items ON DELETE CASCADE ON UPDATE SET NULL);
        CREATE TABLE events (id serial PRIMARY KEY, operation text);
        CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO events (operation) VALUES (TG_WHEN || TG_OP); NEW.note = 'set'; RETURN NEW; END $$;
        CREATE TRIGGER early BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION record_event();
        CREATE TRIGGER late AFTER UPDATE OR INSERT ON items FOR EACH ROW EXECUTE FUNCTION record_event();
        INSERT INTO parts VALUES (1, 1), (2, 2);""" + ALL_TABLES, [
        "DELETE FROM items WHERE id = 1", "UPDATE items SET id = 5 WHERE id = 2",
        "INSERT INTO items VALUES (6)", "TRUNCATE items, events RESTART IDENTITY CASCADE",
    ]),
    "filters_and_columns": (FILLED_ITEMS + """
        CREATE PUBLICATION first FOR TABLE items (note, id) WHERE (id > 2) WITH (publish = 'update, delete');
        CREATE PUBLICATION second FOR TABLE items (id, note) WHERE (id % 2 = 0)
            WITH (publish = 'insert')""", [
        "INSERT INTO items VALUES (4), (5)", "UPDATE items SET id = 7 WHERE id = 1",
        "UPDATE items SET id = 0 WHERE id = 3", "DELETE FROM items WHERE id IN (2, 4)",
        "ALTER TABLE items RENAME id TO key", "INSERT INTO items VALUES (8), (9)",
        "INSERT INTO items VALUES (10);"
        "ALTER PUBLICATION second SET TABLE items (key, note) WHERE (amount > 1);"
        "INSERT INTO items VALUES (12), (13, 2)", "TRUNCATE items",
    ]),
    "schema_membership": (FILLED_ITEMS + """
        CREATE SCHEMA shown; CREATE PUBLICATION first FOR TABLES IN SCHEMA shown""", [
        "INSERT INTO items VALUES (4); ALTER TABLE items SET SCHEMA shown;"
        "INSERT INTO shown.items VALUES (5)",
        "DELETE FROM shown.items WHERE id = 1; ALTER TABLE shown.items SET SCHEMA sample;"
        "DELETE FROM items WHERE id = 2",
        "INSERT INTO items VALUES (6); ALTER PUBLICATION first ADD TABLE items; INSERT INTO items VALUES (7)",
        "INSERT INTO items VALUES (8); ALTER PUBLICATION first DROP TABLE items;"
        "INSERT INTO items VALUES (9)",
        "DROP SCHEMA shown",
    ]),
    "partitions": (DAYS + "CREATE PUBLICATION first FOR TABLE days", DAY_WRITES),
    "partitions_of_all_tables": (DAYS + ALL_TABLES + " WITH (publish_via_partition_root)", DAY_WRITES),
    "partitions_via_root": (DAYS + """
        CREATE PUBLICATION first FOR TABLE days (day, id) WHERE (id < 5) WITH (publish_via_partition_root);
        CREATE PUBLICATION second FOR TABLE day1 WHERE (id > 1)""", DAY_WRITES),
    "partition_filter": (
        DAYS + "CREATE PUBLICATION first FOR TABLE days, day1 (day, id) WHERE (id > 1)", DAY_WRITES),
}


def read_tuple(reader):
    return [None if reader.read(1) == b"n" else reader.read(reader.read_integer("I"))
            for _ in range(reader.read_integer("H"))]


class MessageDecoder:
    """Replaces OIDs by the latest Relation and Type messages, and omits positions and times."""

    def __init__(self):
        self.messages, self._relations, self._types = [], {}, {}

    def add_message(self, payload):
        reader = MessageReader(payload)
        kind = reader.read(1).decode()
        if kind == "Y":
            oid = reader.read_integer("I")
            self._types[oid] = (reader.read_string(), reader.read_string())
        elif kind == "R":
            oid, relation = reader.read(4), [reader.read_string(), reader.read_string(), reader.read(1)]
            for _ in range(reader.read_integer("H")):
                is_key, name = reader.read_integer("B"), reader.read_string()
                type_oid = reader.read_integer("I")
                relation.append((is_key, name, self._types.get(type_oid, type_oid), reader.read(4)))
            self._relations[oid] = relation
        elif kind in "IUD":
            relation = self._relations[reader.read(4)]
            rows = {marker: read_tuple(reader) for marker in iter(lambda: reader.read(1), b"")}
            self.messages.append((kind, relation, rows))
        elif kind == "T":
            table_count, options = reader.read_integer("I"), reader.read(1)
            self.messages.append(
                (kind, options, sorted(self._relations[reader.read(4)] for _ in range(table_count))))
        else:
            self.messages.append((kind,))


def run_statement(connection, statement):
    """Returns the SQLSTATE, or None. A tuple is a COPY with its data."""
    try:
        if isinstance(statement, tuple):
            with connection.cursor().copy(statement[0]) as copy:
                copy.write(statement[1])
        else:
            connection.execute(statement, prepare=False)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def record_messages(server, slot_name, schema, statements):
    """Returns the SQLSTATE of each statement, and the decoded messages."""
    with server.connect() as connection:
        connection.execute(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active")
        connection.execute(f"""DROP PUBLICATION IF EXISTS first, second, marker;
            DROP SCHEMA IF EXISTS sample CASCADE; CREATE SCHEMA sample; SET search_path = sample; {schema};
            CREATE TABLE marker (id int); CREATE PUBLICATION marker FOR TABLE marker""")
        names = ",".join(sorted(name for name, in connection.execute("SELECT pubname FROM pg_publication")))
        connection.execute(f"SELECT * FROM pg_create_logical_replication_slot('{slot_name}', 'pgoutput')")
        cursor, decoder = open_replication_cursor(server), MessageDecoder()
        cursor.start_replication(slot_name, options={"proto_version": "1", "publication_names": names})
        sqlstates = [(statement, run_statement(connection, statement)) for statement in statements]
        connection.execute("INSERT INTO marker VALUES (1)")

    def read_until_marker():
        select.select([cursor], [], [], 0.1)
        while message := cursor.read_message():
            if message.payload.startswith(b"R") and b"\0marker\0" in message.payload:
                return True
            decoder.add_message(message.payload)
        return False

    try:
        wait_until(read_until_marker, "the stream reaches the marker")
    finally:
        cursor.connection.close()
    return sqlstates + decoder.messages


@pytest.fixture(scope="module")
def publishing_postgresql():
    with contextlib.closing(PostgresqlServer()) as server:
        server.start("-c wal_level=logical")
        yield server


@pytest.mark.parametrize("name", SCRIPTS)
def test_messages_equal_those_of_postgresql(single_node_group, publishing_postgresql, name):
    expected_messages = record_messages(publishing_postgresql, name, *SCRIPTS[name])
    assert ("C",) in expected_messages
    assert record_messages(single_node_group, name, *SCRIPTS[name]) == expected_messages
