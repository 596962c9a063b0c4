"""psycopg 2 and 3, asyncpg and SQLAlchemy."""

import asyncio
import concurrent.futures
import datetime
import uuid
from decimal import Decimal

import asyncpg
import psycopg
import psycopg2
import psycopg2.extras
import pytest
import sqlalchemy
import sqlalchemy.orm

from support.replica_group import query_value
from support.waiting import wait_until

VALUES_BY_TYPE = {
    "smallint": -32768,
    "integer": 2**31 - 1,
    "bigint": -2**63,
    "numeric(20, 4)": Decimal("-1234567890123.4500"),
    "double precision": 0.1,
    "boolean": True,
    "text": "it's \\ é",
    "varchar(5)": "abc",
    "char(3)": "abc",
    "bytea": b"\x00\xff",
    "uuid": uuid.UUID(int=2**100 + 7),
    "date": datetime.date(2024, 2, 29),
    "timestamp": datetime.datetime(1999, 12, 31, 23, 59, 59, 999999),
    "timestamptz": datetime.datetime(2024, 1, 1, 12, tzinfo=datetime.timezone.utc),
    "interval": datetime.timedelta(days=3, microseconds=5),
}
VALUES = tuple(VALUES_BY_TYPE.values())


@pytest.fixture
def connection(module_group):
    """An autocommit connection, with new tables `typed` and `items`."""
    with module_group.connect() as connection:
        columns = ", ".join(f"c{index} {name}" for index, name in enumerate(VALUES_BY_TYPE))
        connection.execute(f"""DROP TABLE IF EXISTS typed, items; CREATE TABLE typed ({columns});
                               CREATE TABLE items (id int PRIMARY KEY, name text)""")
        yield connection


@pytest.mark.parametrize("placeholder, is_binary", [("%t", False), ("%b", True)])
def test_psycopg_round_trips_each_type(connection, placeholder, is_binary):
    connection.execute(f"INSERT INTO typed VALUES ({', '.join([placeholder] * len(VALUES))})", VALUES)
    assert connection.execute("SELECT * FROM typed", binary=is_binary).fetchall() == [VALUES]


def test_psycopg_pipeline_copy_savepoints_and_cursors(connection):
    with connection.cursor() as cursor:
        cursor.executemany("INSERT INTO items VALUES (%s, %s)", [(index, "pipeline") for index in range(50)])
        with cursor.copy("COPY items FROM STDIN") as copy:
            for index in range(50, 5000):
                copy.write_row((index, "a\tb"))
    with pytest.raises(psycopg.errors.UniqueViolation), connection.pipeline():
        connection.execute("INSERT INTO items VALUES (-1)")
        connection.execute("INSERT INTO items VALUES (0)")
    with connection.transaction():
        with pytest.raises(psycopg.errors.UniqueViolation) as error, connection.transaction():
            connection.execute("INSERT INTO items VALUES (-2), (0)")
        assert error.value.diag.constraint_name == "items_pkey"
        with connection.cursor("server_side") as cursor:
            cursor.execute("SELECT id FROM items WHERE id >= %s ORDER BY id", (-10,))
            assert [row[0] for row in cursor] == list(range(5000))
    assert query_value(connection, "SELECT count(*) FROM items WHERE id = ANY(%s) AND name = %s",
                       ([1, 60, 70], "a\tb")) == 2


def test_psycopg_cancels_a_lock_wait(module_group, connection):
    with module_group.connect() as waiter, concurrent.futures.ThreadPoolExecutor(1) as executor:
        with connection.transaction():
            connection.execute("INSERT INTO items VALUES (1)")
            future = executor.submit(waiter.execute, "INSERT INTO items VALUES (1)")
            wait_until(lambda: query_value(connection, "SELECT count(*) FROM tallydb_lock_waits"),
                       "a lock wait")
            waiter.cancel()
            assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
        assert query_value(waiter, "SELECT count(*) FROM items") == 1


def test_idle_transaction_timeout_releases_the_locks(module_group, connection):
    idle_connection = module_group.connect(options="-c idle_in_transaction_session_timeout=100")
    idle_connection.execute("BEGIN; INSERT INTO items VALUES (1, 'idle')")
    connection.execute("INSERT INTO items VALUES (1, 'active')")
    with pytest.raises(psycopg.Error):
        idle_connection.execute("COMMIT")
    assert query_value(connection, "SELECT name FROM items") == "active"


@pytest.mark.parametrize("driver", [psycopg, psycopg2], ids=lambda driver: driver.__name__)
def test_two_phase_transactions_are_recovered_after_a_failover(module_group, connection, fail_over, driver):
    prefix = uuid.uuid4().hex
    for index in (1, 2):
        client = driver.connect(**module_group.get_connection_options())
        client.tpc_begin(client.xid(1, f"{prefix}-{index}", "branch"))
        client.cursor().execute("INSERT INTO items VALUES (%s)", (index,))
        client.tpc_prepare()
        client.close()
    connection.close()
    fail_over()
    client = driver.connect(**module_group.get_connection_options())
    first_xid, second_xid = sorted(client.tpc_recover(), key=lambda xid: xid.gtrid)
    assert (first_xid.gtrid, first_xid.database) == (f"{prefix}-1", "tallydb")
    client.tpc_commit(first_xid)
    client.tpc_rollback(second_xid)
    assert client.tpc_recover() == []
    cursor = client.cursor()
    cursor.execute("SELECT id FROM items")
    assert cursor.fetchall() == [(1,)]
    client.close()


def test_psycopg2_round_trips_each_type_and_batches(module_group, connection):
    psycopg2.extras.register_uuid()
    client = psycopg2.connect(**module_group.get_connection_options())
    client.set_session(isolation_level="SERIALIZABLE")
    with client, client.cursor() as cursor:
        cursor.execute("INSERT INTO typed VALUES %s RETURNING *", (VALUES,))
        assert tuple(bytes(value) if isinstance(value, memoryview) else value
                     for value in cursor.fetchone()) == VALUES
        psycopg2.extras.execute_values(cursor, "INSERT INTO items VALUES %s",
                                       [(index, "a") for index in range(250)])
        psycopg2.extras.execute_batch(cursor, "DELETE FROM items WHERE id = %s",
                                      [(index, ) for index in range(240)])
    client.close()
    assert query_value(connection, "SELECT count(*) FROM items") == 10


def test_a_replica_serves_reads_and_refuses_writes(module_group, connection):
    connection.execute("INSERT INTO items VALUES (1)")
    commit_index = query_value(connection, "SELECT tallydb_last_commit_index()")
    with module_group.connect(target_session_attrs="standby") as replica:
        replica.execute("SELECT tallydb_wait_for_index(%s)", (commit_index,))
        assert replica.execute("SELECT id, pg_is_in_recovery() FROM items").fetchall() == [(1, True)]
    for statement in ("DELETE FROM items", "SELECT * FROM items FOR UPDATE", "DROP TABLE items"):
        # A former primary closes the connection after it has refused a write.
        with module_group.connect(target_session_attrs="standby") as replica:
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                replica.execute(statement)


def test_asyncpg_uses_binary_formats_cursors_and_a_pool(module_group, connection):
    options = module_group.get_connection_options()

    async def run_queries():
        async with asyncpg.create_pool(
                host="127.0.0.1", port=module_group.wait_for_primary().sql_port, user=options["user"],
                password=options["password"], database=options["dbname"], min_size=1, max_size=2) as pool:
            placeholders = ", ".join(f"${index + 1}" for index in range(len(VALUES)))
            assert tuple(await pool.fetchrow(f"INSERT INTO typed VALUES ({placeholders}) RETURNING *",
                                             *VALUES)) == VALUES
            await pool.executemany("INSERT INTO items VALUES ($1, $2)",
                                   [(index, "a") for index in range(200)])
            assert await pool.fetchval("SELECT count(*) FROM items WHERE id = ANY($1)", [1, 2, -1]) == 2
            assert await pool.fetchval("SELECT $1::jsonb ->> 'a'", '{"a": "b"}') == "b"
            async with pool.acquire() as client, client.transaction(isolation="repeatable_read"):
                seen_ids = []
                async for row in client.cursor("SELECT id FROM items ORDER BY id", prefetch=7):
                    seen_ids.append(row["id"])
                    await client.execute("DELETE FROM items WHERE id = $1", row["id"] + 1)
                assert seen_ids == list(range(200))
            with pytest.raises(asyncio.TimeoutError):
                await pool.execute("SELECT pg_sleep(600)", timeout=0.1)
            assert await pool.fetchval("SELECT count(*) FROM items") == 1

    asyncio.run(run_queries())


def test_sqlalchemy_maps_reflects_and_reconnects(module_group, fail_over):
    base = sqlalchemy.orm.declarative_base()

    class Customer(base):
        __tablename__ = "customers"
        id = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True)
        name = sqlalchemy.Column(sqlalchemy.String(40), unique=True, nullable=False)
        payments = sqlalchemy.orm.relationship("Payment", cascade="all, delete-orphan")

    class Payment(base):
        __tablename__ = "payments"
        id = sqlalchemy.Column(sqlalchemy.BigInteger, sqlalchemy.Identity(), primary_key=True)
        customer_id = sqlalchemy.Column(sqlalchemy.ForeignKey("customers.id"), index=True)
        amount = sqlalchemy.Column(sqlalchemy.Numeric(12, 2), sqlalchemy.CheckConstraint("amount > 0"))

    engine = sqlalchemy.create_engine("postgresql+psycopg2://", pool_pre_ping=True,
                                      connect_args=module_group.get_connection_options())
    base.metadata.create_all(engine)
    with sqlalchemy.orm.Session(engine, twophase=True) as session, session.begin():
        session.add(Customer(name="a", payments=[Payment(amount=Decimal("1.25")), Payment(amount=2)]))
    fail_over()
    with sqlalchemy.orm.Session(engine) as session, session.begin():
        total = session.query(Customer.name,
                              sqlalchemy.func.sum(Payment.amount)).join(Payment).group_by(Customer.name)
        assert total.all() == [("a", Decimal("3.25"))]
        session.delete(session.query(Customer).with_for_update().one())
        assert session.query(Payment).count() == 0

    reflected = sqlalchemy.Table("payments", sqlalchemy.MetaData(), autoload_with=engine)
    assert [(column.name, str(column.type)) for column in reflected.columns] == [
        ("id", "BIGINT"), ("customer_id", "INTEGER"), ("amount", "NUMERIC(12, 2)")]
    assert [key.target_fullname for key in reflected.foreign_keys] == ["customers.id"]
    assert [index.name for index in reflected.indexes] == ["ix_payments_customer_id"]
    base.metadata.drop_all(engine)
    assert "payments" not in sqlalchemy.inspect(engine).get_table_names()
    engine.dispose()
