"""The views with which an operator finds blocked connections, gid outcomes and lagging replicas."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until


def fetch_rows(connection, query, parameters=None):
    return connection.execute(query, parameters).fetchall()


def test_lock_wait_names_the_row_and_its_blocking_connection_or_gid(single_node_group):
    with (single_node_group.connect() as monitor, single_node_group.connect() as holder,
          single_node_group.connect(application_name="waiter") as waiter, ThreadPoolExecutor() as executor):
        monitor.execute("CREATE TABLE holds (id int8, currency text, memo text, PRIMARY KEY (id, currency))")
        monitor.execute("INSERT INTO holds VALUES (42, 'EUR')")
        holder.execute("BEGIN; UPDATE holds SET memo = 'first'")
        waiter.execute("SET lock_timeout = '60s'")
        waiter_id, holder_id = waiter.info.backend_pid, holder.info.backend_pid
        update = executor.submit(waiter.execute, "UPDATE holds SET memo = 'second'")

        def wait_for_blocker(process_id, gid):
            query = "SELECT pid, relation, key, blocking_pid, blocking_gid FROM tallydb_lock_waits"
            expected_rows = [(waiter_id, "holds", "(42, EUR)", process_id, gid)]
            wait_until(lambda: fetch_rows(monitor, query) == expected_rows, f"lock waits {expected_rows}")

        wait_for_blocker(holder_id, None)
        assert query_value(monitor, "SELECT pg_blocking_pids(%s)", [waiter_id]) == [holder_id]
        activity = ("SELECT application_name, state, wait_event_type, query FROM pg_stat_activity "
                    "WHERE pid = %s")
        assert fetch_rows(monitor, activity, [waiter_id]) == [
            ("waiter", "active", "Lock", "UPDATE holds SET memo = $1")]
        assert fetch_rows(monitor, activity, [holder_id])[0][1:3] == ("idle in transaction", "Client")

        holder.execute("PREPARE TRANSACTION 'hold-1'")
        wait_for_blocker(None, "hold-1")
        holder.execute("COMMIT PREPARED 'hold-1'")
        assert update.result().rowcount == 1
        assert fetch_rows(monitor, "SELECT * FROM tallydb_lock_waits") == []


def test_gid_moves_from_the_prepared_view_to_the_outcome_view(single_node_group):
    with single_node_group.connect() as connection:
        for gid in ("order-1", "order-2", "order-3"):
            connection.execute(f"BEGIN; PREPARE TRANSACTION '{gid}'")
        connection.execute("COMMIT PREPARED 'order-1'")
        connection.execute("ROLLBACK PREPARED 'order-2'")

        assert fetch_rows(connection, "SELECT gid, owner = current_user, now() - prepared < '1 hour' "
                          "FROM pg_prepared_xacts") == [("order-3", True, True)]
        outcomes = "SELECT gid, outcome FROM tallydb_gid_outcomes WHERE gid "
        assert fetch_rows(connection, outcomes + "LIKE 'order-_' ORDER BY gid") == [
            ("order-1", "committed"), ("order-2", "rolled back")]
        assert fetch_rows(connection, outcomes + "= %s", ["order-2"]) == [("order-2", "rolled back")]
        assert fetch_rows(connection, outcomes + "= 'order-3'") == []
        connection.execute("ROLLBACK PREPARED 'order-3'")


def test_replication_view_shows_the_replica_that_is_behind(group):
    paused_replica = group.get_replicas()[0]
    paused_replica.pause()
    with group.connect() as connection:
        connection.execute("CREATE TABLE payments (id bigint)")
        index = query_value(connection, "SELECT tallydb_last_commit_index()")
        query = "SELECT sql_address FROM tallydb_replication WHERE coalesce(applied_index, 0) < %s"

        wait_until(lambda: fetch_rows(connection, query, [index]) == [(f"127.0.0.1:{paused_replica.sql_port}",
                                                                       )],
                   "only the paused replica is behind")
        assert fetch_rows(connection, "SELECT role, count(*) FROM tallydb_replication WHERE is_voter "
                          "GROUP BY role ORDER BY role") == [("primary", 1), ("replica", 3)]
    paused_replica.resume()


def test_lock_wait_shows_its_key_only_to_a_role_that_can_read_the_table(single_node_group):
    with single_node_group.connect() as owner, single_node_group.connect() as waiter:
        owner.execute("CREATE USER auditor PASSWORD 'secret'; CREATE TABLE cards (number text PRIMARY KEY)")
        owner.execute("INSERT INTO cards VALUES ('4111')")
        owner.execute("BEGIN; DELETE FROM cards; PREPARE TRANSACTION 'card-1'")
        query = "SELECT relation, key FROM tallydb_lock_waits"
        with (single_node_group.connect(user="auditor", password="secret") as auditor,
              ThreadPoolExecutor() as executor):
            deletion = executor.submit(waiter.execute, "DELETE FROM cards")
            wait_until(lambda: fetch_rows(auditor, query), "a lock wait")
            assert fetch_rows(auditor, query) == [("cards", None)]
            owner.execute("GRANT SELECT ON cards TO auditor")
            assert fetch_rows(auditor, query) == [("cards", "(4111)")]
            owner.execute("ROLLBACK PREPARED 'card-1'")
            assert deletion.result().rowcount == 1


def test_lock_views_hide_keys_from_a_role_under_row_security(single_node_group):
    with single_node_group.connect() as owner, single_node_group.connect() as waiter:
        owner.execute("""
            CREATE USER tenant PASSWORD 'secret'; CREATE TABLE tokens (number text PRIMARY KEY);
            ALTER TABLE tokens ENABLE ROW LEVEL SECURITY; GRANT SELECT ON tokens TO tenant;
            INSERT INTO tokens VALUES ('4111')""")
        owner.execute("BEGIN; DELETE FROM tokens; PREPARE TRANSACTION 'token-1'")
        query = "SELECT key FROM tallydb_lock_{} WHERE relation = 'tokens' AND key IS NOT NULL"
        with (single_node_group.connect(user="tenant", password="secret") as tenant,
              ThreadPoolExecutor() as executor):
            deletion = executor.submit(waiter.execute, "DELETE FROM tokens")
            wait_until(lambda: fetch_rows(owner, query.format("waits")), "a lock wait")
            assert fetch_rows(tenant, query.format("waits")) == []
            owner.execute("ROLLBACK PREPARED 'token-1'")
            deletion.result()
            assert fetch_rows(tenant, query.format("contention")) == []


def test_prepare_of_a_dropped_role_does_not_fail_a_recovery_scan(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute("CREATE USER teller PASSWORD 'secret'")
        with single_node_group.connect(user="teller", password="secret") as teller:
            teller.execute("BEGIN; PREPARE TRANSACTION 'teller-1'")
        connection.execute("DROP ROLE teller")

        query = "SELECT gid, owner, pg_has_role(current_user, owner, 'member') FROM pg_prepared_xacts"
        assert fetch_rows(connection, query) == [("teller-1", None, None)]
        with pytest.raises(psycopg.errors.ObjectInUse):
            connection.execute("CREATE USER teller")
        connection.execute("ROLLBACK PREPARED 'teller-1'")


def test_replica_lists_every_acknowledged_prepare_or_fails(group):
    query = "SELECT count(*) FROM pg_prepared_xacts"
    primary, replica = group.wait_for_primary(), group.get_replicas()[0]
    group.wait_for_voters()
    with primary.connect() as writer, replica.connect() as reader, ThreadPoolExecutor() as executor:
        for prepare_count in range(1, 21):
            replica.pause()
            writer.execute(f"BEGIN; PREPARE TRANSACTION 'branch-{prepare_count}'")
            listing = executor.submit(query_value, reader, query)
            replica.resume()
            assert listing.result() == prepare_count

        for node in group.nodes:
            if node is not replica:
                node.kill()
        with pytest.raises(psycopg.errors.CannotConnectNow):
            reader.execute(query)
