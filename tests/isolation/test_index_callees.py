"""Replacements of an index's functions, concurrent with builds and writes."""

import psycopg
import pytest

from support.waiting import wait_until

DEFINITION = "CREATE OR REPLACE FUNCTION {} RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}';"


@pytest.mark.parametrize("migration", [
    DEFINITION.format("library.add_offset(bigint)", "$1::int + 2"),
    "ALTER FUNCTION library.add_offset STRICT",
])
def test_callee_change_waits_for_index_build(single_node_group, migration):
    with single_node_group.connect() as builder, single_node_group.connect() as migrator:
        builder.execute(f"""DROP SCHEMA IF EXISTS ledger, library, archive CASCADE;
            CREATE SCHEMA ledger; CREATE SCHEMA library; SET search_path = ledger;
            {DEFINITION.format("library.add_offset(bigint)", "$1::int + 1")}
            {DEFINITION.format("make_code(int)", "library.add_offset($1)")}
            CREATE TABLE accounts AS SELECT 1 AS id""")
        builder.execute("BEGIN; CREATE INDEX ON accounts (make_code(id))")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            migrator.execute(f"SET lock_timeout = 50; {migration}")
        builder.execute("COMMIT")
        migrator.execute(migration)


def test_write_refuses_partition_attached_after_replacement(single_node_group):
    with single_node_group.connect() as writer, single_node_group.connect() as migrator:
        migrator.execute(f"""DROP SCHEMA IF EXISTS ledger CASCADE; CREATE SCHEMA ledger;
            SET search_path = ledger; {DEFINITION.format("make_code(int)", "$1")}
            CREATE TABLE accounts (id int) PARTITION BY LIST (id);
            CREATE INDEX ON accounts (make_code(id)); SELECT pg_advisory_lock(1)""")
        writer.pgconn.send_query(b"INSERT INTO ledger.accounts SELECT 1 FROM pg_advisory_xact_lock(1)")
        wait_until(lambda: migrator.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone(),
                   "the writer waits for the advisory lock")
        migrator.execute(f"""{DEFINITION.format("make_code(int)", "$1 + 1")}
            CREATE TABLE first_accounts (id int); SET lock_timeout = '10s';
            ALTER TABLE accounts ATTACH PARTITION first_accounts FOR VALUES IN (1)""")
        migrator.execute("SELECT pg_advisory_unlock(1)")
        result = writer.pgconn.get_result()
        assert writer.pgconn.get_result() is None
        assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"40001"
