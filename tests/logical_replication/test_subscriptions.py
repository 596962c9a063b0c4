"""A subscriber equals its source, or stops with an error."""

import contextlib
import hashlib
import shutil

import psycopg
import pytest

from logical_replication.subscriptions import (assert_tables_become_equal, create_subscription, execute_sql,
                                               wait_for_state)
from logical_replication.transfer_load import SCHEMA, TransferLoad
from support.commands import run_command
from support.http_endpoints import fetch_metrics
from support.paths import TALLYDB_EXECUTABLE
from support.postgresql_server import PostgresqlServer
from support.releases import get_release_executable
from support.replica_group import query_value
from support.repository import create_backup, restore_and_connect
from support.waiting import wait_until

TABLE = "CREATE TABLE t (id int PRIMARY KEY, body text)"
PUBLICATION = "CREATE PUBLICATION capture FOR ALL TABLES"


@contextlib.contextmanager
def block_copy_at_row(target, row_id):
    """A worker that writes this row of `t` waits until the exit."""
    execute_sql(target, f"""CREATE FUNCTION wait_for_lock() RETURNS bool LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN true; END';
        ALTER TABLE t ADD CHECK (CASE id WHEN {row_id} THEN wait_for_lock() END)""")
    with contextlib.closing(target.connect()) as blocker:
        blocker.execute("SELECT pg_advisory_lock(1)")
        yield


@pytest.fixture
def source():
    server = PostgresqlServer()
    server.start()
    execute_sql(server, "ALTER SYSTEM SET wal_level = logical")
    with server.stop_temporarily():
        pass
    yield server
    server.close()


@pytest.fixture
def target(start_group, source):
    group = start_group(1)
    execute_sql(group, TABLE)
    execute_sql(source, f"{TABLE}; ALTER TABLE t ALTER body SET STORAGE EXTERNAL; {PUBLICATION}")
    return group


def test_subscriber_applies_each_kind_of_change(source, target):
    for server in (source, target):
        execute_sql(server, """CREATE TABLE keyless (a numeric, b jsonb);
            CREATE TABLE p (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED);
            CREATE TABLE u (id int NOT NULL UNIQUE, code int UNIQUE)""")
    execute_sql(target, """DROP TABLE p;
        CREATE TABLE p (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED)
        PARTITION BY LIST (id);
        CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p DEFAULT""")
    execute_sql(source, r"""ALTER TABLE keyless REPLICA IDENTITY FULL;
        ALTER TABLE u REPLICA IDENTITY USING INDEX u_id_key; INSERT INTO u VALUES (1, 1), (2, 2);
        INSERT INTO t VALUES (1, repeat('x', 9000)), (2, E'\t\\N\n'), (3, NULL); INSERT INTO p VALUES (1);
        INSERT INTO keyless VALUES (1.0, NULL), (1.00, NULL), (1.00, NULL), (2, '{}')""")
    create_subscription(target, source)
    assert_tables_become_equal(target, source, "t", "keyless", "p", "u")
    execute_sql(source, """UPDATE t SET id = -id; DELETE FROM keyless WHERE ctid = '(0,2)';
        UPDATE u SET code = -code; UPDATE u SET code = 3 + code, id = id + 5; INSERT INTO p VALUES (5);
        TRUNCATE p; INSERT INTO p VALUES (1); TRUNCATE p; INSERT INTO p VALUES (1); UPDATE p SET id = 7""")
    assert_tables_become_equal(target, source, "t", "keyless", "p", "u")


def test_partitions_of_the_source_need_no_local_tables(source, target):
    execute_sql(source, f"""DROP TABLE t; {TABLE} PARTITION BY HASH (id);
        CREATE TABLE leaf PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        ALTER PUBLICATION capture SET (publish_via_partition_root)""")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(source, "INSERT INTO t VALUES (1)")
    assert_tables_become_equal(target, source, "t")
    execute_sql(source, f"DROP TABLE t; {TABLE}; INSERT INTO t VALUES (2)")
    assert "has replaced table" in wait_for_state(target, "failed")[1]


@pytest.mark.parametrize("local_statement, statement, expected_code", [
    ("INSERT INTO t VALUES (2, 'local')", "INSERT INTO t VALUES (2)", "23505"),
    ("DELETE FROM t", "UPDATE t SET body = 'new'", "P0002")])
def test_conflict_stops_before_its_transaction(source, target, local_statement, statement, expected_code):
    execute_sql(source, "INSERT INTO t VALUES (1)")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(target, f"ALTER SUBSCRIPTION s DISABLE; {local_statement}")
    for row_id, suffix in [(10, ""), (11, statement), (12, "")]:
        execute_sql(source, f"INSERT INTO t VALUES ({row_id}); {suffix}")
    execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
    code, message = wait_for_state(target, "failed")
    query = "SELECT id FROM t WHERE id >= 10 ORDER BY id"
    assert (code, execute_sql(target, query)) == (expected_code, [(10,)])
    metrics = fetch_metrics(target.nodes[0])
    assert metrics["tallydb_failed_subscriptions"] == 1
    assert metrics['tallydb_subscription_transactions_total{subscription="s"}'] == 1
    assert 0 < metrics["tallydb_maximum_subscription_lag_seconds"] < 60
    lsn = message.split("LSN ")[1].rstrip(".")
    execute_sql(target, f"ALTER SUBSCRIPTION s SKIP (lsn = '{lsn}'); ALTER SUBSCRIPTION s ENABLE")
    assert_tables_become_equal(target, source)
    assert execute_sql(target, query) == [(10,), (12,)]


def test_interrupted_copy_follows_keys_beside_omitted_values(source, target):
    execute_sql(source, """INSERT INTO t SELECT n, CASE WHEN n % 500 = 0 THEN repeat(md5(n::text), 300)
                           ELSE n::text END FROM generate_series(1, 30000) n""")
    execute_sql(target, "CREATE UNIQUE INDEX ON t (md5(body))")
    with block_copy_at_row(target, 15001):
        create_subscription(target, source)
        query = "SELECT copied_row_count FROM tallydb_subscriptions"
        wait_until(lambda: execute_sql(target, query) == [(15000,)], "only the second range is unfinished")
        execute_sql(source, """UPDATE t SET id = -id WHERE id % 1000 = 0; DELETE FROM t WHERE id % 7 = 3;
            UPDATE t SET id = id WHERE id % 250 = 0; UPDATE t SET id = 20002 WHERE id = 1500""")
        target.kill()
    target.start()
    assert_tables_become_equal(target, source, "t")
    assert execute_sql(target, query)[0][0] < 31000, "a finished range was copied again"
    assert execute_sql(target, "SELECT body FROM t WHERE id = -20000") == [
        (hashlib.md5(b"20000").hexdigest() * 300,)]


@pytest.mark.parametrize("drops_subscription", [False, True])
def test_table_refuses_local_writes_during_its_copy(source, target, drops_subscription):
    execute_sql(source, "INSERT INTO t SELECT generate_series(1, 20000)")
    execute_sql(target, """DROP TABLE t; CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE t (id int PRIMARY KEY, body text, parent_id int REFERENCES parent ON DELETE CASCADE)
            PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t DEFAULT""")
    with target.connect(prepare_threshold=0) as writer, block_copy_at_row(target, 15001):
        writer.execute("DELETE FROM t")  # Caches the plan.
        create_subscription(target, source)
        query = "SELECT copied_row_count FROM tallydb_subscriptions"
        wait_until(lambda: execute_sql(target, query) == [(10000,)], "the first range is finished")
        for statement in ["DELETE FROM t", "INSERT INTO part VALUES (0)", "UPDATE t SET body = ''",
                          "DELETE FROM parent", "COPY t FROM STDIN"]:
            with pytest.raises(psycopg.errors.ObjectInUse, match="during its initial copy"):
                writer.execute(statement)
        if drops_subscription:
            writer.execute("DROP SUBSCRIPTION s")
    if not drops_subscription:
        assert_tables_become_equal(target, source, "(SELECT id, body FROM t)")
    execute_sql(target, "INSERT INTO t VALUES (0)")


@pytest.mark.long
def test_ready_table_is_applied_during_the_copy_of_another(source, target):
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(source, "CREATE TABLE slow AS SELECT generate_series(1, 1000000) id; "
                        "ALTER TABLE slow ADD PRIMARY KEY (id)")
    execute_sql(target, """CREATE TABLE slow (id int PRIMARY KEY,
        CHECK (CASE WHEN id % 1000 = 0 THEN pg_sleep(0.1)::text = '' END));
        ALTER SUBSCRIPTION s SET (copy_workers = 1); ALTER SUBSCRIPTION s REFRESH PUBLICATION""")
    wait_until(lambda: execute_sql(target, "TABLE slow LIMIT 1"), "the copy has begun")
    execute_sql(source, "INSERT INTO t VALUES (1)")
    wait_until(lambda: execute_sql(target, "TABLE t"), "the insert is applied", timeout_seconds=30)
    assert execute_sql(target, "SELECT state FROM tallydb_subscriptions") == [("copying",)]
    with pytest.raises(psycopg.errors.ObjectInUse):
        execute_sql(target, "TRUNCATE slow")


@pytest.mark.parametrize("is_tallydb", [False, True])
def test_canceled_creation_leaves_no_slot(source, target, start_group, is_tallydb):
    if is_tallydb:
        source = start_group(1)
        execute_sql(source, TABLE)
    execute_sql(source, "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'open'")
    if is_tallydb:
        execute_sql(source, PUBLICATION)
    creator_query = "SELECT pid FROM pg_stat_activity WHERE application_name = 's' AND state = 'active'"
    with pytest.raises(psycopg.errors.QueryCanceled):
        create_subscription(target, source, options="-c statement_timeout=1s")
    assert execute_sql(source, creator_query) == execute_sql(source, "TABLE pg_replication_slots") == []
    execute_sql(source, "COMMIT PREPARED 'open'")
    create_subscription(target, source)
    assert_tables_become_equal(target, source, "t")


@pytest.mark.long
def test_copy_is_retried_after_its_snapshot_has_ended(source, target):
    execute_sql(source, "INSERT INTO t VALUES (1)")
    execute_sql(source, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    query = "SELECT active_pid FROM pg_replication_slots WHERE temporary AND confirmed_flush_lsn IS NOT NULL"
    with source.connect() as connection:
        create_subscription(target, source, "WITH (create_slot = false, copy_workers = 32)")
        [(process_id,)] = wait_until(lambda: connection.execute(query).fetchall(), "the snapshot is exported")
        connection.execute(f"SELECT pg_terminate_backend({process_id})")  # While 32 connections import it.
    assert_tables_become_equal(target, source, "t")


def test_transfers_arrive_once_through_failovers_of_both_groups(start_group):
    source, target = start_group(), start_group()
    execute_sql(target, SCHEMA)
    with TransferLoad(source) as load:
        create_subscription(target, source)
        for group in (target, source, target):
            wait_for_state(target, "streaming")
            load.wait_for_commits()
            group.wait_for_primary().kill()
            group.wait_for_primary()
            group.start()
            assert execute_sql(target, "SELECT sum(balance) FROM accounts") == [(200_000_000,)]
    assert_tables_become_equal(target, source, "accounts", "transfers")


def test_restored_source_stops_subscription(source, target):
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    with source.stop_temporarily() as data_directory:
        saved_directory = data_directory.with_name("saved")
        run_command("cp", "-a", data_directory, saved_directory)
    execute_sql(source, "INSERT INTO t VALUES (0)")
    assert_tables_become_equal(target, source, "t")
    execute_sql(target, "ALTER SUBSCRIPTION s DISABLE")
    with source.stop_temporarily():
        shutil.rmtree(data_directory)
        saved_directory.rename(data_directory)
    execute_sql(source, "INSERT INTO t SELECT generate_series(1, 10000)")
    execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
    assert "lacks the applied commit" in wait_for_state(target, "failed")[1]


def test_restored_subscriber_leaves_the_slot_to_its_original(source, start_archiving_group, repository):
    target = start_archiving_group()
    execute_sql(target, TABLE)
    execute_sql(source, f"{TABLE}; {PUBLICATION}")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    create_backup(target.nodes[0], repository)
    target.stop()
    with restore_and_connect(target, repository) as connection:
        assert query_value(connection, "SELECT state FROM tallydb_subscriptions") == "disabled"
        connection.execute("DROP SUBSCRIPTION s")
    assert execute_sql(source, "SELECT slot_name FROM pg_replication_slots") == [("s",)]


def test_advanced_slot_stops_subscription(source, target):
    create_subscription(target, source)
    execute_sql(target, "ALTER SUBSCRIPTION s DISABLE")
    execute_sql(source, "INSERT INTO t VALUES (1)")
    wait_until(lambda: execute_sql(source, "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())"),
               "the slot is inactive", ignored_errors=psycopg.errors.ObjectInUse)
    execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
    assert "after the applied position" in wait_for_state(target, "failed")[1]
    with target.connect() as connection:
        connection.execute("CREATE ROLE reader; SET ROLE reader")
        assert query_value(connection, "SELECT subconninfo FROM pg_subscription") is None
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("DROP SUBSCRIPTION s")


@pytest.mark.parametrize("statement, repair, expected_code", [
    ("ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
     "ALTER TABLE t NO FORCE ROW LEVEL SECURITY", "0A000"),
    ("ALTER TABLE part OWNER TO other; ALTER TABLE part ADD CHECK (random() < 2)",
     "ALTER TABLE part OWNER TO application", "42501"),
    ("ALTER ROLE operator NOSUPERUSER", "ALTER SUBSCRIPTION s OWNER TO CURRENT_USER", "42501")])
def test_subscription_resumes_after_a_refusal_of_access(source, target, statement, repair, expected_code):
    execute_sql(target, f"""DROP TABLE t; CREATE ROLE application; CREATE ROLE other;
        CREATE ROLE operator SUPERUSER; GRANT CREATE ON SCHEMA public TO application, other;
        SET ROLE application; {TABLE} PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF t DEFAULT""")
    execute_sql(source, "INSERT INTO t VALUES (1)")
    create_subscription(target, source, options="-c role=operator")
    wait_for_state(target, "streaming")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        execute_sql(target, "DROP ROLE operator")
    execute_sql(target, statement)
    execute_sql(source, "DELETE FROM t; INSERT INTO t VALUES (2)")
    assert wait_for_state(target, "failed")[0] == expected_code
    execute_sql(target, f"{repair}; ALTER SUBSCRIPTION s ENABLE")
    assert_tables_become_equal(target, source, "t")


@pytest.mark.parametrize("is_key_complete", [False, True])
def test_old_row_with_only_the_key_of_its_partition(source, target, is_key_complete):
    key = "PRIMARY KEY (id, region)" if is_key_complete else "CHECK (true)"
    partition_key = "" if is_key_complete else "(PRIMARY KEY (id))"
    for server in (source, target):
        execute_sql(server, f"""CREATE TABLE p (id int, region int, body text, {key})
                PARTITION BY LIST (region);
            CREATE TABLE p1 PARTITION OF p {partition_key} FOR VALUES IN (1);
            CREATE TABLE p2 PARTITION OF p {partition_key} DEFAULT""")
    execute_sql(source, f"""ALTER TABLE p REPLICA IDENTITY FULL;
        ALTER PUBLICATION capture SET (publish_via_partition_root);
        INSERT INTO p VALUES (1, 1, 'first'), (1, {2 if is_key_complete else "NULL"}, NULL)""")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(source, "DELETE FROM p1; UPDATE p SET id = 2; UPDATE p SET body = 'new'")
    if is_key_complete:
        assert_tables_become_equal(target, source, "p")
    else:  # The first old row is (1, NULL, NULL), which equals the row of the other partition.
        assert "replica identity of a partition" in wait_for_state(target, "failed")[1]
        assert execute_sql(target, "SELECT count(*) FROM p") == [(2,)]


def test_key_update_waits_for_key_share_lock_without_a_deadlock(source, target):
    execute_sql(source, "INSERT INTO t VALUES (1)")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    with target.connect() as holder, holder.transaction():
        holder.execute("SELECT FROM t FOR KEY SHARE")
        execute_sql(source, "UPDATE t SET id = 2, body = 'source'")
        query = "SELECT pid FROM pg_locks WHERE NOT granted"
        wait_until(lambda: execute_sql(target, query), "the applier waits")
        holder.execute("SET LOCAL lock_timeout = '500ms'; UPDATE t SET body = 'local'")
    assert_tables_become_equal(target, source, "t")


def test_deferrable_key_is_checked_at_each_commit_of_the_source(source, target):
    execute_sql(source, "INSERT INTO t VALUES (1, 'a'), (2, 'b')")
    execute_sql(target, "ALTER TABLE t ADD UNIQUE (body) DEFERRABLE")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(target, "ALTER SUBSCRIPTION s DISABLE")
    for statement in ["UPDATE t SET body = translate(body, 'ab', 'ba')", "INSERT INTO t VALUES (3, 'a')",
                      "DELETE FROM t WHERE id = 3"]:
        execute_sql(source, statement)
    execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
    assert wait_for_state(target, "failed")[0] == "23505"
    assert execute_sql(target, "TABLE t ORDER BY id") == [(1, "b"), (2, "a")]


@pytest.mark.parametrize("is_tallydb", [False, True])
def test_publications_change_before_the_slot_is_confirmed(source, target, start_group, is_tallydb):
    if is_tallydb:
        source = start_group(1)
        execute_sql(source, f"{TABLE}; {PUBLICATION}")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    with source.connect() as publisher, target.connect() as subscriber:
        old_name = "capture"
        for index in range(6):
            publisher.execute(f"CREATE PUBLICATION p{index} FOR TABLE t")
            publisher.execute(f"INSERT INTO t VALUES ({index})" if index % 3 != 2 else "CHECKPOINT")
            assert_tables_become_equal(target, source, "t")
            subscriber.execute(f"ALTER SUBSCRIPTION s SET PUBLICATION p{index} WITH (refresh = false)")
            publisher.execute(f"DROP PUBLICATION {old_name}")
            old_name = f"p{index}"
    if not is_tallydb:
        with source.stop_temporarily():  # The slot returns to its last stored position.
            pass
    execute_sql(source, "INSERT INTO t VALUES (100)")
    assert_tables_become_equal(target, source, "t")


def start_composite_key_copy(source, target):
    """Requires block_copy_at_row(target, 15001). Changes keys while a range is unfinished."""
    execute_sql(source, """INSERT INTO t SELECT n, CASE WHEN n % 500 = 0 THEN repeat(md5(n::text), 300) END,
                           (ARRAY['', 'a''b', 'c'])[1 + n / 12000] FROM generate_series(1, 30000) n""")
    create_subscription(target, source)
    query = "SELECT 1 FROM tallydb_subscriptions WHERE copied_row_count > 0"
    wait_until(lambda: execute_sql(target, query), "a range is finished")
    execute_sql(source, """UPDATE t SET id = -id WHERE id % 1000 = 0; DELETE FROM t WHERE id % 7 = 3;
                           UPDATE t SET tenant = '' WHERE id = 23500""")


COMPOSITE_KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD tenant text, ADD PRIMARY KEY (tenant, id)"


def test_interrupted_copy_follows_composite_keys(source, target):
    for server in (source, target):
        execute_sql(server, COMPOSITE_KEY)
    with block_copy_at_row(target, 15001):
        start_composite_key_copy(source, target)
        query = "SELECT copied_row_count FROM tallydb_subscriptions"
        wait_until(lambda: execute_sql(target, query) == [(15000,)], "only the second range is unfinished")
        target.kill()
    target.start()
    assert_tables_become_equal(target, source, "t")


def restart_group(group, executable):
    group.kill()
    group.executable = executable
    group.start()


@pytest.mark.long
@pytest.mark.parametrize("returns_to_release", [False, True])
def test_copy_of_release_0_4_0_continues(source, start_group, returns_to_release):
    executables = [get_release_executable("0.4.0"), TALLYDB_EXECUTABLE]
    target = start_group(1, executable=executables[0])
    if returns_to_release:
        executables.reverse()
        restart_group(target, executables[0])
    execute_sql(target, f"{TABLE}; {COMPOSITE_KEY}")
    execute_sql(source, f"""{TABLE}; {COMPOSITE_KEY}; ALTER TABLE t ALTER body SET STORAGE EXTERNAL;
                            {PUBLICATION}""")
    with block_copy_at_row(target, 15001):
        start_composite_key_copy(source, target)
        restart_group(target, executables[1])
    assert_tables_become_equal(target, source, "t")
    execute_sql(target, "ALTER SUBSCRIPTION s SET PUBLICATION capture")
    restart_group(target, executables[0])
    execute_sql(source, "UPDATE t SET id = id + 100000 WHERE id % 100 = 0")
    assert_tables_become_equal(target, source, "t")


@pytest.mark.long
def test_damage_of_release_0_4_0_stops_the_subscription(source, start_group):
    target = start_group(1, executable=get_release_executable("0.4.0"))
    execute_sql(source, f"{TABLE}; INSERT INTO t VALUES (1); {PUBLICATION}")
    execute_sql(target, """CREATE ROLE operator SUPERUSER;
        CREATE TABLE t (id int, body text, region int DEFAULT 1) PARTITION BY LIST (region);
        CREATE TABLE p1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF t DEFAULT""")
    create_subscription(target, source, options="-c role=operator")
    wait_for_state(target, "streaming")
    assert execute_sql(target, "TABLE p2") == [(1, None, 1)]
    execute_sql(target, "DROP ROLE operator")
    restart_group(target, TALLYDB_EXECUTABLE)
    execute_sql(source, "INSERT INTO t VALUES (2)")
    assert "is not a superuser" in wait_for_state(target, "failed")[1]
    execute_sql(target, "ALTER SUBSCRIPTION s OWNER TO CURRENT_USER; ALTER SUBSCRIPTION s ENABLE")
    execute_sql(source, "UPDATE t SET body = 'new' WHERE id = 1")
    assert "wrong partition" in wait_for_state(target, "failed")[1]
    assert execute_sql(target, "TABLE p1") == [(2, None, 1)]
    execute_sql(target, """CREATE TEMP TABLE saved AS TABLE p2; TRUNCATE p2; INSERT INTO t TABLE saved;
                           ALTER SUBSCRIPTION s ENABLE""")
    assert_tables_become_equal(target, source, "(SELECT id, body FROM t)")


def test_key_update_in_a_partition_keeps_an_omitted_value(source, target):
    execute_sql(source, f"""DROP TABLE t; {TABLE} PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF t DEFAULT; ALTER TABLE t REPLICA IDENTITY FULL;
        ALTER PUBLICATION capture SET (publish_via_partition_root);
        INSERT INTO t SELECT 1, string_agg(md5(n::text), '') FROM generate_series(1, 300) n""")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(source, "UPDATE t SET id = 2")
    assert_tables_become_equal(target, source, "t")


@pytest.mark.parametrize("statement, expected_code", [
    ("INSERT INTO t VALUES (2, repeat('x', 30000000))", "54000"),
    ("DROP PUBLICATION capture; INSERT INTO t VALUES (2)", "42704")])
def test_commits_before_an_error_of_the_stream_are_applied(source, start_group, statement, expected_code):
    target = start_group(1, memory_budget_mb=256, max_message_size_mb=10)
    execute_sql(target, TABLE)
    execute_sql(source, f"{TABLE}; {PUBLICATION}")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(target, "ALTER SUBSCRIPTION s DISABLE")
    execute_sql(source, "INSERT INTO t VALUES (1)")
    execute_sql(source, statement)
    execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
    code, message = wait_for_state(target, "failed")
    assert (code, execute_sql(target, "SELECT id FROM t")) == (expected_code, [(1,)])
    if code == "54000":
        lsn = message.split("LSN ")[1].split(".")[0]
        execute_sql(target, f"ALTER SUBSCRIPTION s SKIP (lsn = '{lsn}'); ALTER SUBSCRIPTION s ENABLE")
        execute_sql(source, "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3, repeat('x', 5000000))")
        assert_tables_become_equal(target, source, "(SELECT id, md5(body) FROM t WHERE id <> 2)")


@pytest.mark.parametrize("local_definition", ["", "; CREATE INDEX ON w (tenant)", """
    PARTITION BY LIST (name); CREATE TABLE w1 PARTITION OF w (PRIMARY KEY (tenant)) FOR VALUES IN ('Ann');
    CREATE TABLE w2 PARTITION OF w DEFAULT"""])
def test_identity_without_its_generated_column_must_select_one_row(source, target, local_definition):
    execute_sql(source, """CREATE TABLE w (tenant int, name text, balance int,
            name_key text GENERATED ALWAYS AS (lower(name)) STORED, PRIMARY KEY (tenant, name_key));
        INSERT INTO w VALUES (1, 'Ann', 1), (1, 'Bob', 2), (2, 'Eve', 3)""")
    execute_sql(target, f"CREATE TABLE w (tenant int, name text, balance int) {local_definition}")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(source, "UPDATE w SET balance = 30 WHERE name = 'Eve'")
    execute_sql(source, "UPDATE w SET balance = 20 WHERE name = 'Bob'")
    assert wait_for_state(target, "failed")[0] == "21000"
    rows = execute_sql(target, "SELECT name, balance FROM w ORDER BY name")
    assert rows == [("Ann", 1), ("Bob", 2), ("Eve", 30)]


@pytest.mark.parametrize("is_key_recent", [False, True])
@pytest.mark.parametrize("key, statement, is_applied", [
    ("tenant, name_key", "UPDATE w SET balance = 20 WHERE name = 'Bob'", False),
    ("tenant, name_key", "UPDATE w SET name = 'Eve' WHERE name = 'Bob'", False),
    ("tenant, name_key", "UPDATE w SET balance = 10 WHERE name = 'Ann'", True),
    ("name, name_key", "DELETE FROM w WHERE name = 'Ann'", True),
    ("name", "DELETE FROM w WHERE name = 'Ann'", True)])
def test_key_with_generated_column_changes_no_other_row(source, target, key, statement, is_applied,
                                                        is_key_recent):
    key_creation = f"ALTER TABLE w ADD PRIMARY KEY ({key}), REPLICA IDENTITY DEFAULT;"
    execute_sql(source, f"""CREATE TABLE w (tenant int, name text, balance int,
            name_key text GENERATED ALWAYS AS (lower(name)) STORED); ALTER TABLE w REPLICA IDENTITY FULL;
        INSERT INTO w VALUES (1, 'Ann', 0), (1, 'Bob', 2); {"" if is_key_recent else key_creation}""")
    execute_sql(target, "CREATE TABLE w (tenant int, name text, balance int)")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(target, "DELETE FROM w WHERE name = 'Bob'")
    execute_sql(source, "UPDATE w SET balance = 1 WHERE name = 'Ann'")
    execute_sql(source, f"{key_creation if is_key_recent else ''} {statement}")
    if is_key_recent or not is_applied:
        assert wait_for_state(target, "failed")[0] == "55000"
        assert execute_sql(target, "SELECT name, balance FROM w") == [("Ann", 1)]
    if is_applied:
        if is_key_recent:  # The stream does not show that the key preceded the change in its transaction.
            execute_sql(target, f"CREATE UNIQUE INDEX ON w ({key.split(',')[0]})")
            execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
        query = "SELECT name, balance FROM w WHERE name = 'Ann'"
        wait_until(lambda: execute_sql(target, query) == execute_sql(source, query), "the change")


def change_source_while_disabled(source, target, statements):
    execute_sql(target, "ALTER SUBSCRIPTION s DISABLE")
    query = "SELECT 1 FROM pg_replication_slots WHERE active"
    wait_until(lambda: not execute_sql(source, query), "an idle slot")
    for statement in statements:
        execute_sql(source, statement)
    execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")


@pytest.mark.parametrize("statement", [
    "ALTER TABLE w DROP CONSTRAINT w_pkey", "ALTER TABLE w DROP name_key",
    "ALTER TABLE w ALTER name_key DROP EXPRESSION",
    "ALTER TABLE w ALTER name_key DROP EXPRESSION, DROP CONSTRAINT w_pkey",
    "ALTER TABLE w DROP CONSTRAINT w_pkey, ADD PRIMARY KEY (tenant)",
    "ALTER TABLE w DROP CONSTRAINT w_pkey, ADD PRIMARY KEY (tenant, name)", "DROP TABLE w"])
def test_former_key_with_generated_column_changes_no_other_row(source, target, statement):
    execute_sql(source, """CREATE TABLE w (tenant int, name text,
            name_key text GENERATED ALWAYS AS (lower(name)) STORED, PRIMARY KEY (tenant, name_key));
        INSERT INTO w VALUES (1, 'Ann'), (1, 'Bob')""")
    execute_sql(target, "CREATE TABLE w (tenant int, name text)")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(target, "DELETE FROM w WHERE name = 'Bob'")
    change_source_while_disabled(source, target, ["DELETE FROM w WHERE name = 'Bob'", statement])
    assert wait_for_state(target, "failed")[0] == "55000"
    assert execute_sql(target, "SELECT name FROM w") == [("Ann",)]


@pytest.mark.parametrize("statement", [
    "DROP name_key", "ALTER name_key DROP EXPRESSION", "DROP CONSTRAINT w_pkey, ADD PRIMARY KEY (tenant)"])
def test_key_change_with_a_lower_transaction_id_changes_no_other_row(source, target, statement):
    execute_sql(source, """CREATE TABLE w (tenant int, name text,
            name_key text GENERATED ALWAYS AS (lower(name)) STORED, PRIMARY KEY (tenant, name_key));
        INSERT INTO w VALUES (1, 'Ann'), (1, 'Bob')""")
    execute_sql(target, "CREATE TABLE w (tenant int, name text)")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(target, "DELETE FROM w WHERE name = 'Bob'")
    execute_sql(target, "ALTER SUBSCRIPTION s DISABLE")
    query = "SELECT 1 FROM pg_replication_slots WHERE active"
    wait_until(lambda: not execute_sql(source, query), "an idle slot")
    with source.connect(autocommit=False) as migration:
        migration.execute("SELECT pg_current_xact_id()")
        execute_sql(source, "DELETE FROM w WHERE name = 'Bob'")
        migration.execute(f"ALTER TABLE w {statement}")
    execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
    assert wait_for_state(target, "failed")[0] == "55000"
    assert execute_sql(target, "SELECT name FROM w") == [("Ann",)]


@pytest.mark.parametrize("has_generated_column", [False, True])
def test_change_before_an_extension_of_the_key_is_applied(source, target, has_generated_column):
    definition = "GENERATED ALWAYS AS (id + 1) STORED" if has_generated_column else ""
    for server in (source, target):
        execute_sql(server, f"CREATE TABLE w (id int, next_id int {definition})")
    execute_sql(source, "ALTER TABLE w ADD PRIMARY KEY (id); INSERT INTO w VALUES (1), (2)")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    change_source_while_disabled(source, target, [
        "DELETE FROM w WHERE id = 1",
        "ALTER TABLE w ADD version int DEFAULT 0, DROP CONSTRAINT w_pkey, ADD PRIMARY KEY (id, version)"])
    if has_generated_column:
        assert wait_for_state(target, "failed")[0] == "55000"
        execute_sql(target, "CREATE UNIQUE INDEX ON w (id)")
        execute_sql(target, "ALTER SUBSCRIPTION s ENABLE")
    wait_until(lambda: execute_sql(target, "SELECT id FROM w") == [(2,)], "the deletion")


@pytest.mark.parametrize("statement", [
    "RENAME id TO key", "DROP CONSTRAINT p_pkey, ADD PRIMARY KEY (id, region, version)"])
def test_changed_key_of_a_table_that_is_published_through_its_root(source, target, statement):
    for server in (source, target):
        execute_sql(server, """CREATE TABLE p (id int, region int, version int, amount int,
                PRIMARY KEY (id, region)) PARTITION BY LIST (region);
            CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p DEFAULT""")
    execute_sql(source, "ALTER PUBLICATION capture SET (publish_via_partition_root)")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(source, "INSERT INTO p VALUES (1, 1, 1, 10), (1, 2, 1, 20)")
    assert_tables_become_equal(target, source, "p")
    for server in (target, source):
        execute_sql(server, f"ALTER TABLE p {statement}")
    execute_sql(source, "UPDATE p SET amount = amount + 1")
    assert_tables_become_equal(target, source, "p")


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL"])
def test_updates_with_each_set_of_omitted_values(source, target, identity):
    names = [f"c{index}" for index in range(5)]
    random_text = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))"
    for server in (source, target):
        execute_sql(server, f"""CREATE DOMAIN note AS text;
            CREATE TABLE w (id int PRIMARY KEY, {", ".join(f"{name} note" for name in names)}, old_note note);
            CREATE TABLE single (body text)""")
    execute_sql(source, f"""ALTER TABLE w REPLICA IDENTITY {identity};
        ALTER TABLE single REPLICA IDENTITY FULL;
        INSERT INTO w VALUES (1, {", ".join([random_text] * len(names))}, 'old' || {random_text});
        INSERT INTO single VALUES ({random_text})""")
    create_subscription(target, source)
    wait_for_state(target, "streaming")
    execute_sql(target, "ALTER DOMAIN note ADD CHECK (VALUE NOT LIKE 'old%') NOT VALID")
    for mask in range(1 << len(names)):
        assignments = [f"{name} = {random_text}" for index, name in enumerate(names) if mask >> index & 1]
        execute_sql(source, f"UPDATE w SET {', '.join(['id = id', *assignments])}")
    execute_sql(source, "UPDATE single SET body = body")
    assert_tables_become_equal(target, source, "w", "single")


@pytest.mark.parametrize("key", ["kind, id", "region, kind, id"])
def test_copy_of_a_key_that_the_source_cannot_compare_with_a_literal(source, target, key):
    for server in (source, target):
        execute_sql(server, f"""CREATE TYPE kind AS ENUM ('debit'); CREATE DOMAIN entry_kind AS kind;
            CREATE TABLE entries (id int, region int, kind entry_kind, PRIMARY KEY ({key}))""")
    execute_sql(source, "INSERT INTO entries SELECT n, n % 7, 'debit' FROM generate_series(1, 30000) n")
    create_subscription(target, source)
    assert_tables_become_equal(target, source, "entries")
