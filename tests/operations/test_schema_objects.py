"""Temporary objects, deferrable keys, inverted indexes and materialized views in a replica group."""

import concurrent.futures
import contextlib
import json

import psycopg
import pytest

from support.commands import run_tallydb
from support.replica_group import query_value
from support.waiting import wait_until

COUNT_TEMPORARY_RELATIONS = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"
LARGE_ROWS = "SELECT id, repeat('x', 1000) AS body FROM generate_series(1, 5000) AS id"


def test_temporary_objects_are_private_and_end_with_their_session(single_node_group):
    with single_node_group.connect() as observer:
        with single_node_group.connect() as owner:
            owner.execute("CREATE TEMP TABLE scratch AS SELECT %s::int AS id", [1])
            observer.execute("CREATE TEMP TABLE scratch AS SELECT 2 AS id")
            assert [query_value(session, "TABLE scratch") for session in (owner, observer)] == [1, 2]
            schema_name = query_value(owner, "SELECT pg_my_temp_schema()::regnamespace::text")
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                observer.execute(f"TABLE {schema_name}.scratch")
            owner.execute("BEGIN; CREATE TABLE permanent (); PREPARE TRANSACTION 'permanent'")
            observer.execute("COMMIT PREPARED 'permanent'")
            owner.execute("BEGIN; DELETE FROM scratch; DECLARE rows CURSOR FOR TABLE scratch")
            owner.close()
        observer.execute("DISCARD ALL")
        wait_until(lambda: query_value(observer, COUNT_TEMPORARY_RELATIONS) == 0, "the tables are dropped")


def test_new_primary_drops_the_temporary_objects_of_the_old_one(start_group):
    group = start_group(election_timeout_ms=500)
    with contextlib.closing(group.connect()) as owner:
        owner.execute("CREATE TABLE scratch (id int); CREATE TEMP TABLE scratch (id serial PRIMARY KEY)")
        group.promote_node(group.get_replicas()[0])
        with group.connect() as connection:
            assert query_value(connection, COUNT_TEMPORARY_RELATIONS) == 0
        group.wait_for_replicas()
        with pytest.raises(psycopg.OperationalError):  # The name must not resolve to the permanent table.
            owner.execute("TABLE scratch")


def test_change_stream_omits_temporary_tables(start_group):
    group = start_group(node_count=1)
    with group.connect() as connection:
        for number, rows in enumerate([f"{LARGE_ROWS} LIMIT 1", LARGE_ROWS]):
            connection.execute(f"CREATE TEMP TABLE dropped ON COMMIT DROP AS {rows}")
            connection.execute(f"CREATE TEMP TABLE kept{number} AS {rows}")
            connection.execute(f"UPDATE kept{number} SET id = -id")
        connection.execute("DISCARD TEMP")
    group.stop()
    rows = [row for line in group.nodes[0].dump_log() for row in line.get("rows", [])]
    assert {row["table"] for row in rows} == {"pg_catalog"}
    assert "kept" not in json.dumps(rows)


def test_concurrent_commits_cannot_duplicate_a_deferred_key(group):
    def insert_keys(_):
        with group.connect() as connection:
            for key in range(150):
                with contextlib.suppress(psycopg.errors.UniqueViolation):
                    connection.execute("INSERT INTO deferred_keys VALUES (%s)", [key])

    with group.connect() as connection, concurrent.futures.ThreadPoolExecutor(6) as pool:
        connection.execute("CREATE TABLE deferred_keys (key int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
        list(pool.map(insert_keys, range(6)))
        assert sorted(key for key, in connection.execute("TABLE deferred_keys")) == [*range(150)]


def test_large_prepared_transaction_survives_a_failover(start_group):
    group = start_group(election_timeout_ms=500)
    with group.connect() as connection:
        connection.execute("""
            CREATE TABLE jobs (id int UNIQUE DEFERRABLE INITIALLY DEFERRED, body text, tags int[]);
            CREATE INDEX ON jobs USING gin (tags);
            CREATE TABLE copies (id int, body text) PARTITION BY HASH (id);
            CREATE TABLE copies0 PARTITION OF copies FOR VALUES WITH (MODULUS 2, REMAINDER 0);
            CREATE TABLE copies1 PARTITION OF copies FOR VALUES WITH (MODULUS 2, REMAINDER 1);
            INSERT INTO jobs VALUES (1, '', '{7}');
            CREATE FUNCTION copy_jobs() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN INSERT INTO copies SELECT id, body FROM added; RETURN NULL; END';
            CREATE TRIGGER copy_jobs AFTER INSERT ON jobs REFERENCING NEW TABLE added
                EXECUTE FUNCTION copy_jobs();
            CREATE MATERIALIZED VIEW bodies AS SELECT id, body FROM jobs;
            CREATE UNIQUE INDEX ON bodies (id)""")
        connection.execute(f"""
            BEGIN;
            MERGE INTO jobs USING ({LARGE_ROWS}) source ON jobs.id = source.id
                WHEN MATCHED THEN UPDATE SET tags = ARRAY[1]
                WHEN NOT MATCHED THEN INSERT VALUES (id, body, ARRAY[id % 10]);
            REFRESH MATERIALIZED VIEW CONCURRENTLY bodies;
            PREPARE TRANSACTION 'large'""")
        assert query_value(connection, "SELECT count(*) FROM bodies") == 1
    group.wait_for_primary().kill()
    group.wait_for_primary()

    with group.connect() as connection:
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("SET LOCAL lock_timeout = 100; INSERT INTO jobs VALUES (2)")
        connection.execute("COMMIT PREPARED 'large'")
        assert query_value(connection, "SELECT count(*) FROM jobs WHERE tags @> '{7}'") == 500
        assert query_value(connection, "SELECT count(*) FROM bodies") == 5000
        assert query_value(connection, "SELECT count(*) FROM copies") == 4999
    group.start()
    group.wait_for_replicas()
    run_tallydb("compare", "--dir", group.directory)
    group.stop()
    group.nodes[0].verify()


def test_access_rules_apply_on_replicas_and_after_a_failover(start_group):
    def check_access(connection):
        connection.execute("SET ROLE teller")
        assert query_value(connection, "SELECT total(id) FROM cards") == 4
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT holder FROM cards")

    group = start_group(election_timeout_ms=500)
    with group.connect() as connection:
        connection.execute("""
            CREATE ROLE teller;
            CREATE TABLE cards (id, holder) AS VALUES (1, 'teller'), (2, 'other'), (3, 'teller');
            GRANT SELECT (id) ON cards TO teller;
            CREATE FUNCTION add(int, int) RETURNS int STRICT LANGUAGE sql AS 'SELECT $1 + $2';
            CREATE AGGREGATE total(int) (SFUNC = add, STYPE = int);
            CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END'""")
        connection.execute("""
            BEGIN;
            ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own_cards ON cards TO teller USING (holder = current_user);
            CREATE EVENT TRIGGER refuse ON ddl_command_start EXECUTE FUNCTION refuse();
            PREPARE TRANSACTION 'rules'""")
        connection.execute("COMMIT PREPARED 'rules'")
    group.wait_for_replicas()
    with group.get_replicas()[0].connect() as connection:
        check_access(connection)
    group.wait_for_primary().kill()
    group.wait_for_primary()
    with group.connect() as connection:
        with pytest.raises(psycopg.errors.RaiseException):
            connection.execute("DROP POLICY own_cards ON cards")
        check_access(connection)


@pytest.mark.parametrize("query, change", [
    ("SELECT id FROM members NATURAL JOIN bans", "ADD reason text"),
    ("SELECT 1 FROM members JOIN bans USING (id)", "RENAME id TO member_id"),
    ("SELECT second FROM members renamed (first, second)", "DROP name"),
    ("SELECT count(*) FROM (SELECT DISTINCT * FROM members) different", "ADD reason text")])
def test_change_of_the_implicit_columns_of_a_policy_is_refused(single_node_group, query, change):
    with contextlib.closing(single_node_group.connect()) as connection:
        connection.execute(f"""
            BEGIN;
            CREATE TABLE members (name text, id int);
            CREATE TABLE bans (id int, reason text);
            CREATE TABLE secured (key int);
            CREATE POLICY by_member ON secured USING (EXISTS (SELECT * FROM members));
            ALTER TABLE members ADD level int;
            ALTER POLICY by_member ON secured USING (key IN ({query}))""")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"ALTER TABLE members {change}")


@pytest.mark.parametrize("row", ["exported", "exported.*"])
def test_view_of_whole_row_has_renamed_column(single_node_group, row):
    with contextlib.closing(single_node_group.connect()) as connection:
        connection.execute(f"""
            BEGIN;
            CREATE TABLE exported (amount int);
            CREATE VIEW documents AS SELECT to_jsonb({row}) FROM exported""")
        connection.execute("INSERT INTO exported VALUES (5); ALTER TABLE exported RENAME amount TO total")
        definition = query_value(connection, "SELECT pg_get_viewdef('documents')")
        assert query_value(connection, "TABLE documents") == {"total": 5}
        assert query_value(connection, definition) == {"total": 5}
