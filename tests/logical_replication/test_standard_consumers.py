"""PostgreSQL's programs and drivers follow a loaded group."""

import base64
import contextlib

import psycopg2
import pytest
from psycopg.conninfo import make_conninfo

from logical_replication.pgoutput_consumer import Consumer, open_replication_cursor
from logical_replication.standard_consumers import apply_received_file, run_pg_recvlogical, run_pgjdbc
from logical_replication.transfer_load import OPENING_BALANCE, SCHEMA, TABLE_NAMES, TransferLoad, read_ledger
from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY
from support.replica_group import query_value
from support.waiting import wait_until


def format_connection_string(server, **options):
    return make_conninfo(**{**server.get_connection_options(), **options})


def fail_over(group, load):
    load.wait_for_commits()
    group.wait_for_primary().kill()
    group.wait_for_primary()
    load.wait_for_commits()


def wait_for_confirmation(group):
    with group.connect() as connection:
        lsn = query_value(connection, "SELECT pg_current_wal_lsn()")
        connection.execute("UPDATE accounts SET balance = balance + 0 WHERE id = 1")
        query = f"SELECT bool_and(confirmed_flush_lsn > '{lsn}') FROM pg_replication_slots"
        wait_until(lambda: query_value(connection, query), f"the consumer confirms lsn={lsn}")


@pytest.fixture
def target(postgresql):
    with postgresql.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS accounts, transfers; DROP PUBLICATION IF EXISTS capture")
        yield connection


def test_parallel_dump_of_replica_is_consistent(group, postgresql, target, tmp_path):
    with TransferLoad(group) as load:
        load.wait_for_commits()
        with group.connect() as connection:
            connection.execute("ALTER TABLE accounts RESET (row_locking)")  # PostgreSQL lacks it.
        group.wait_for_replicas()
        run_command(POSTGRESQL_BIN_DIRECTORY / "pg_dump", "-Fd", "--jobs=2", "-f", tmp_path / "dump",
                    format_connection_string(group, target_session_attrs="standby"))
    run_command(POSTGRESQL_BIN_DIRECTORY / "pg_restore", "--no-owner", "--no-privileges",
                "-d", format_connection_string(postgresql), tmp_path / "dump")
    accounts, transfers = read_ledger(postgresql)
    expected_balances = {account_id: OPENING_BALANCE for account_id, _ in accounts}
    for _, debit_id, credit_id, amount, _ in transfers:
        expected_balances[debit_id] -= amount
        expected_balances[credit_id] += amount
    assert transfers and dict(accounts) == expected_balances
    assert query_value(target, "SELECT puballtables FROM pg_publication WHERE pubname = 'capture'")


@pytest.mark.parametrize("session_attributes, is_binary", [("primary", False), ("standby", True)])
def test_postgresql_subscriber_follows_failover(group, postgresql, target, session_attributes, is_binary):
    target.execute(SCHEMA)
    source = format_connection_string(group, target_session_attrs=session_attributes)
    with TransferLoad(group) as load:
        group.wait_for_replicas()
        target.execute(f"""CREATE SUBSCRIPTION capture CONNECTION $${source}$$ PUBLICATION capture
                           WITH (binary = {is_binary}, streaming = on)""")
        wait_until(lambda: query_value(target, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"),
                   "the initial copy ends")
        fail_over(group, load)
    with group.connect() as connection:
        connection.execute("DELETE FROM accounts WHERE id = 3")
        expected_ledger = read_ledger(group)
        wait_until(lambda: read_ledger(postgresql) == expected_ledger, "the subscriber equals the publisher")
        target.execute("DROP SUBSCRIPTION capture")
        assert query_value(connection, "SELECT count(*) FROM pg_replication_slots") == 0


def test_pgjdbc_follows_failover(group, tmp_path):
    output_path = tmp_path / "messages"
    with contextlib.ExitStack() as stack:
        with TransferLoad(group) as load:
            consumer = Consumer(group, table_names=TABLE_NAMES)
            stack.enter_context(run_pgjdbc(group, "capture", output_path))
            wait_for_confirmation(group)
            fail_over(group, load)
        wait_for_confirmation(group)
    for line in output_path.read_bytes().splitlines():
        consumer.apply_message(base64.b64decode(line))
    with group.connect() as connection:
        for name in TABLE_NAMES:
            consumer.assert_table_is_equal(connection, name)


def test_pg_recvlogical_follows_failover(group, tmp_path):
    with contextlib.ExitStack() as stack:
        with TransferLoad(group) as load:
            consumer = Consumer(group, table_names=TABLE_NAMES)
            stack.enter_context(run_pg_recvlogical(group, "capture", tmp_path / "messages"))
            wait_for_confirmation(group)
            fail_over(group, load)
        wait_for_confirmation(group)
    apply_received_file(consumer, tmp_path / "messages")
    with group.connect() as connection:
        for name in TABLE_NAMES:
            consumer.assert_table_is_equal(connection, name)


def test_queries_of_debezium(start_group):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute(f"""{SCHEMA}; CREATE PUBLICATION capture FOR ALL TABLES;
                               CREATE ROLE capture LOGIN PASSWORD 'capture'""")
        with pytest.raises(psycopg2.OperationalError, match="replication role"):
            open_replication_cursor(group, user="capture", password="capture")
        connection.execute("ALTER ROLE capture REPLICATION")
    cursor = open_replication_cursor(group, user="capture", password="capture")
    cursor.execute("IDENTIFY_SYSTEM")
    assert [column.name for column in cursor.description] == ["systemid", "timeline", "xlogpos", "dbname"]
    cursor.execute('CREATE_REPLICATION_SLOT "capture"  LOGICAL pgoutput ( FAILOVER )')
    lsn = cursor.fetchone()[1]
    for query, expected_row in [
        ("SHOW wal_level", ("logical",)),
        ("""SELECT r.rolcanlogin, r.rolreplication, CAST(array_position(ARRAY(
                SELECT b.rolname FROM pg_catalog.pg_auth_members m JOIN pg_catalog.pg_roles b
                ON (m.roleid = b.oid) WHERE m.member = r.oid), 'rds_superuser') AS BOOL) IS TRUE
            FROM pg_roles r WHERE r.rolname = current_user""", (True, True, False)),
        ("SELECT puballtables FROM pg_publication WHERE pubname = 'capture'", (True,)),
        ("SELECT count(*) FROM pg_publication_tables WHERE pubname = 'capture'", (2,)),
        ("""SELECT active, confirmed_flush_lsn - restart_lsn, confirmed_flush_lsn, catalog_xmin, wal_status
            FROM pg_replication_slots WHERE database = current_database() AND plugin = 'pgoutput'""",
         (False, 2**19, lsn, None, "reserved")),
        (f"""SELECT (CASE pg_is_in_recovery() WHEN 't' THEN pg_last_wal_receive_lsn()
                     ELSE pg_current_wal_lsn() END) > '{lsn}'""", (True,)),
        ("SELECT 'FFFFFFFF/1'::pg_lsn - '0/a', pg_current_xact_id() IS NULL", (2**64 - 2**32 - 9, False)),
        (f"SELECT pg_replication_slot_advance('capture', '{lsn}')", (f"(capture,{lsn})",)),
        ("SELECT typinput = 'array_in'::regproc FROM pg_type WHERE typname = '_pg_lsn'", (True,)),
        ("SELECT pg_drop_replication_slot('capture')", ("",)),
        ("SELECT count(*) FROM pg_replication_slots", (0,)),
    ]:
        cursor.execute(query)
        assert cursor.fetchall() == [expected_row], query
