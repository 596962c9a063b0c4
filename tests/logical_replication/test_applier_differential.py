"""On generated schemas, the applier has the rows and errors of the owner's INSERT, UPDATE and DELETE.

A source without constraints publishes `t`. The subscriber and a reference group have the same definition of
it, and the reference gets each transaction as SQL. Only the subscriber has a foreign key and a trigger.
"""

import contextlib
import itertools
import random
import re

import psycopg
import pytest

from logical_replication.subscriptions import create_subscription, execute_sql
from support.paths import POSTGRESQL_BIN_DIRECTORY
from support.postgresql_18 import install_postgresql_18
from support.postgresql_server import PostgresqlServer
from support.waiting import wait_until

TRANSACTION_COUNT = 30
REVOCATION_INDEX = 26  # Of the first transaction for which the owner lacks a privilege.
# By column: its type on the source, its possible types on the subscriber, the values that each of those
# accepts, and other values.
COLUMNS = {
    "amount": ("numeric", ["numeric", "numeric(4, 1)", "positive_amount", "numeric NOT NULL", "owned_amount"],
               ["1.0", "1.00", "25.55"], ["-1", "1000", "NULL"]),
    "code": ("text", ["text", "varchar(3)", "required_code", "char(4)"],
             [f"'{letter}{digit}'" for letter in "aAbB" for digit in range(5)], ["'long'", "NULL"]),
    "fees": ("numeric[]", ["numeric[]", "positive_amount[]"], ["'{1,2}'", "'{}'", "NULL"], ["'{3,-3}'"]),
    "limits": ("amount_pair", ["amount_pair", "positive_pair"], ["'(1,2)'", "'(,2)'", "NULL"], ["'(1,-2)'"]),
    "region": ("text", ["text"], ["'eu'", "'us'"], ["'asia'", "NULL"]),
    "score": ("float8", ["float8", "float4"], ["'NaN'", "'-0'", "'0'", "'0.1'", "NULL"], ["'1e100'"]),
    "created_at": ("timestamptz", ["timestamptz"], ["'2027-01-01 20:00Z'"], ["'2027-01-01 10:00Z'"]),
}
COLUMN_LIST = ", ".join(["id", *COLUMNS])
LOCAL_COLUMNS = [
    "author text DEFAULT current_user", "earlier_row_count bigint DEFAULT count_rows()",
    "doubled_amount numeric GENERATED ALWAYS AS (2 * amount) STORED", "fee positive_amount",
    "tags owned_amount[] DEFAULT ('{1}'::text)::owned_amount[]",
    "has_number bool DEFAULT nextval('numbers') > 0", "zone text DEFAULT current_setting('TimeZone')"]
CONSTRAINTS = [
    "ALTER TABLE t ADD CHECK (amount < 500)", "ALTER TABLE t ADD CHECK (created_at::date = '2027-01-02')",
    "ALTER TABLE t ADD CHECK (is_owner())", "CREATE INDEX ON t (code) WHERE amount > 1",
    "CREATE INDEX ON t USING gin (fees)", "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
    "ALTER TABLE {table} SET (row_locking = 'escrow')"]
UNIQUE_CONSTRAINTS = [
    "ALTER TABLE {table} ADD UNIQUE (code)", "CREATE UNIQUE INDEX ON {table} (lower(code))",
    "ALTER TABLE {table} ADD UNIQUE (code) DEFERRABLE",
    "ALTER TABLE {table} ADD UNIQUE (code) DEFERRABLE INITIALLY DEFERRED"]
REVOCATIONS = [
    *(f"{name} ON t FROM application" for name in ["INSERT", "UPDATE", "DELETE", "TRUNCATE", "SELECT"]),
    "USAGE ON SEQUENCE numbers FROM application", "EXECUTE ON FUNCTION is_owner FROM PUBLIC"]
SOURCE_SETUP = "CREATE TYPE amount_pair AS (low numeric, high numeric)"
SUBSCRIBER_SETUP = f"""{SOURCE_SETUP};
    CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application;
    ALTER DATABASE tallydb SET TimeZone = 'Asia/Tokyo';
    CREATE FUNCTION is_owner() RETURNS bool LANGUAGE plpgsql
        AS $$BEGIN RETURN current_user = 'application'; END$$;
    CREATE FUNCTION count_rows() RETURNS bigint STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) FROM t); END';
    CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'trigger'; END$$;
    CREATE DOMAIN positive_amount AS numeric DEFAULT 7 CHECK (VALUE > 0);
    CREATE DOMAIN owned_amount AS numeric CHECK (is_owner()); CREATE DOMAIN required_code AS text NOT NULL;
    CREATE TYPE positive_pair AS (low numeric, high positive_amount);
    CREATE SEQUENCE numbers; CREATE TABLE parent (id int PRIMARY KEY)"""
EXEMPT_RULES = """ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES parent;
    CREATE TRIGGER refusal BEFORE INSERT OR UPDATE OR DELETE ON t
        FOR EACH ROW EXECUTE FUNCTION refuse_row()"""


def generate_schema(generator):
    """Returns the statements that create `t` on the subscriber."""
    definitions = ["id int", "obsolete int", "ledger int DEFAULT 1",
                   *generator.sample(LOCAL_COLUMNS, generator.randint(0, 4)),
                   *(f"{name} {generator.choice(column[1])}" for name, column in COLUMNS.items())]
    generator.shuffle(definitions)
    partition_column, bounds = generator.choice([
        (None, []), (None, []), ("region", ["IN ('eu')", "IN ('us')"]), ("ledger", ["IN (1)", "IN (2)"]),
        ("id", [f"WITH (MODULUS 2, REMAINDER {remainder})" for remainder in range(2)])])
    partitioning = f"PARTITION BY {'HASH' if partition_column == 'id' else 'LIST'} ({partition_column})"
    statements = [f"CREATE TABLE t ({', '.join(definitions)}) {partitioning if bounds else ''}",
                  "ALTER TABLE t DROP obsolete",
                  *(f"CREATE TABLE t{index} PARTITION OF t FOR VALUES {bound}"
                    for index, bound in enumerate(bounds))]
    if partition_column in ("region", "ledger") and generator.random() < 0.5:
        statements += ["CREATE TABLE t2 PARTITION OF t DEFAULT", "ALTER TABLE t1 ADD CHECK (amount <> 1.0)"]
    key = ", ".join(dict.fromkeys(["id", partition_column or "id"]))
    rules = generator.choice([[], [f"ALTER TABLE t ADD PRIMARY KEY ({key})"],
                              [f"ALTER TABLE t ADD UNIQUE ({key})"], ["CREATE INDEX ON t (id)"]])
    rules += generator.sample(CONSTRAINTS, generator.randint(0, 3))
    if generator.random() < 0.6:  # A partition cannot have a deferrable key.
        rules.append(generator.choice(UNIQUE_CONSTRAINTS[:2] if bounds else UNIQUE_CONSTRAINTS))
    return statements + [rule.format(table="t0" if bounds else "t") for rule in rules]


def generate_row(generator, row_id, can_be_invalid=True):
    """At most one value is invalid, because SQL does not define which of two errors is reported."""
    values = {name: generator.choice(column[2]) for name, column in COLUMNS.items()}
    if can_be_invalid and generator.random() < 0.25:
        name = generator.choice(list(COLUMNS))
        values[name] = generator.choice(COLUMNS[name][3])
    return f"({row_id}, {', '.join(values.values())})"


def generate_transaction(generator, row_ids, unused_ids, can_be_invalid):
    """Returns its statements, and the ids of the rows afterwards."""
    if generator.random() < 0.05:
        return ["TRUNCATE t"], set()
    row_ids, statements = set(row_ids), []
    for command in generator.choices(["insert", "update", "change_key", "delete"], [12, 9, 4, 4],
                                     k=generator.randint(1, 3)):
        old_id = generator.choice(sorted(row_ids)) if row_ids and command != "insert" else None
        row_ids.discard(old_id)
        if old_id is not None and command == "delete":
            statements.append(f"DELETE FROM t WHERE id = {old_id}")
            continue
        new_id = old_id if old_id is not None and command == "update" else next(unused_ids)
        row_ids.add(new_id)
        row = generate_row(generator, new_id, can_be_invalid)
        statements.append(f"INSERT INTO t ({COLUMN_LIST}) VALUES {row}" if old_id is None else
                          f"UPDATE t SET ({COLUMN_LIST}) = {row} WHERE id = {old_id}")
    return statements, row_ids


def execute_as_owner(connection, statements):
    """Returns the SQLSTATE of a failed transaction, or None."""
    try:
        with connection.transaction():
            connection.execute("SET LOCAL ROLE application; SET CONSTRAINTS ALL DEFERRED")
            for statement in statements:
                connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def read_rows(connection):
    """Returns the rows of each table, so that one in the wrong partition differs."""
    query = "SELECT relname FROM pg_class WHERE relkind = 'r' AND relname IN ('t', 't0', 't1', 't2')"
    return {name: connection.execute(f"SELECT r::text FROM {name} r ORDER BY 1").fetchall()
            for (name,) in connection.execute(query).fetchall()}


def wait_for_outcome(source, target):
    """Returns the error code and the message, once the subscription has failed or applied every commit."""
    [(lsn,)] = source.execute("SELECT pg_current_wal_flush_lsn()::text")
    query = f"""SELECT error_code, error_message FROM tallydb_subscriptions
                WHERE state = 'failed' OR state = 'streaming' AND applied_lsn >= '{lsn}'"""
    return wait_until(lambda: target.execute(query).fetchone(), f"lsn={lsn}", timeout_seconds=30)


@pytest.fixture(scope="module")
def groups(request, start_module_group):
    """The source, which is a group or a major version of PostgreSQL, the subscriber and the reference."""
    with contextlib.ExitStack() as stack:
        if request.param == "tallydb":
            source = start_module_group(node_count=1)
        else:
            bin_directory = install_postgresql_18() if request.param == "18" else POSTGRESQL_BIN_DIRECTORY
            source = stack.enter_context(contextlib.closing(PostgresqlServer(bin_directory)))
            source.start("-c wal_level=logical")
        execute_sql(source, f"{SOURCE_SETUP}; CREATE PUBLICATION capture FOR ALL TABLES")
        groups = [start_module_group(node_count=1) for _ in range(2)]
        for group in groups:
            execute_sql(group, SUBSCRIBER_SETUP)
        yield [source, *groups]


@pytest.mark.parametrize("groups, seed", [
    pytest.param(kind, seed, marks=[pytest.mark.long] * (seed >= 12 or kind != "tallydb"))
    for kind, seed_count in [("tallydb", 200), ("15", 20), ("18", 20)] for seed in range(seed_count)
], indirect=["groups"], scope="module")
def test_applier_agrees_with_statements(groups, seed):
    generator = random.Random(seed)
    with contextlib.ExitStack() as stack:
        source, target, reference = (stack.enter_context(group.connect(prepare_threshold=None))
                                     for group in groups)
        target.execute("DROP SUBSCRIPTION IF EXISTS s")
        definitions = ", ".join(f"{name} {column[0]}" for name, column in COLUMNS.items())
        source.execute(f"""DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, {definitions});
                           ALTER TABLE t REPLICA IDENTITY {generator.choice(['DEFAULT', 'FULL'])}""")
        schema = generate_schema(generator)
        print(*schema, sep=";\n")
        for connection in (target, reference):
            connection.execute("""DROP TABLE IF EXISTS t; GRANT EXECUTE ON FUNCTION is_owner TO PUBLIC;
                                  GRANT USAGE ON SEQUENCE numbers TO application""")
            assert execute_as_owner(connection, schema) is None
        target.execute(EXEMPT_RULES)

        row_ids, unused_ids = set(), itertools.count()
        for _ in range(5):  # The copy has these rows, in this order.
            row_id = next(unused_ids)
            insertion = f"INSERT INTO t ({COLUMN_LIST}) VALUES {generate_row(generator, row_id)}"
            if execute_as_owner(reference, [insertion]) is None:
                source.execute(insertion)
                row_ids.add(row_id)
        create_subscription(groups[1], groups[0], "WITH (copy_workers = 1)")
        assert wait_for_outcome(source, target) == (None, None)

        for index in range(TRANSACTION_COUNT):
            if index == REVOCATION_INDEX:
                assert wait_for_outcome(source, target) == (None, None)
                revocation = f"REVOKE {generator.choice(REVOCATIONS)}"
                print(revocation)
                for connection in (target, reference):
                    connection.execute(revocation)
            statements, new_row_ids = generate_transaction(generator, row_ids, unused_ids,
                                                           can_be_invalid=index < REVOCATION_INDEX)
            expected_code = execute_as_owner(reference, statements)
            print(statements, expected_code)
            source.execute("; ".join(statements))
            if expected_code is None:
                row_ids = new_row_ids
                continue
            code, message = wait_for_outcome(source, target)
            assert code == expected_code, message
            assert read_rows(target) == read_rows(reference)
            lsn = message.split("LSN ")[1].split(".")[0]
            target.execute(f"ALTER SUBSCRIPTION s SKIP (lsn = '{lsn}'); ALTER SUBSCRIPTION s ENABLE")
            # The sides differ in the rows of the skipped transaction, so no later one uses them.
            row_ids = (row_ids & new_row_ids) - {int(text) for text in re.findall(
                r"WHERE id = (\d+)", " ".join(statements))}
        assert wait_for_outcome(source, target) == (None, None)
        assert read_rows(target) == read_rows(reference)
