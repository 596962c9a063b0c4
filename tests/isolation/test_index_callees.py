"""DDL that changes a callee of an index's function waits for an uncommitted build of the index."""

import psycopg
import pytest

DEFINITION = "CREATE OR REPLACE FUNCTION {} RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}';"


@pytest.mark.parametrize("migration", [
    DEFINITION.format("library.add_offset(bigint)", "$1::int + 2"),
    "ALTER FUNCTION library.add_offset STRICT",
    "DROP FUNCTION library.add_offset",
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
