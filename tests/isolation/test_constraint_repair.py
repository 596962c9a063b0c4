"""The steps of docs/repair.md ("Violated constraints") repair data that release 0.2.0 has damaged."""

import concurrent.futures

import psycopg
import pytest

from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import query_value
from support.waiting import wait_until

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
CREATE TABLE postings (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE);
CREATE INDEX ON postings (account_id);
INSERT INTO postings VALUES (1, 1), (2, 1), (3, 2);
CREATE FUNCTION add_offset(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN n + coalesce(current_setting('test.key_offset', true)::int, 0); END $$;
CREATE TABLE cards (id int PRIMARY KEY, number int);
CREATE UNIQUE INDEX cards_number ON cards (add_offset(number));
CREATE TABLE tokens (number int); CREATE UNIQUE INDEX ON tokens (add_offset(number));
INSERT INTO cards VALUES (1, 7); INSERT INTO tokens VALUES (7);
"""
ORPHAN_CONDITION = "account_id IS NOT NULL AND NOT EXISTS (SELECT FROM accounts a WHERE a.id = p.account_id)"


def damage_tables(group):
    with (concurrent.futures.ThreadPoolExecutor() as executor, group.connect() as second,
          group.connect() as first):
        first.execute(SCHEMA)
        first.execute("BEGIN; UPDATE postings SET id = 1 WHERE id = 1")
        first.execute("UPDATE postings SET id = 20 WHERE id = 2")
        deletion = executor.submit(second.execute, "DELETE FROM accounts WHERE id = 1")
        wait_until(lambda: query_value(first, "SELECT bool_or(NOT granted) FROM pg_locks"), "DELETE waits")
        first.execute("COMMIT")
        deletion.result()
        # The offset replaces the race in which that release overlooked an entry.
        first.execute("SET test.key_offset = 1; INSERT INTO cards VALUES (2, 7); DELETE FROM tokens")


@pytest.mark.long
def test_damaged_tables_open_and_can_be_repaired(start_group):
    group = start_group(node_count=1, executable=get_release_executable("0.2.0"))
    damage_tables(group)
    group.stop()
    group.executable = TALLYDB_EXECUTABLE
    group.start()
    with group.connect() as connection:
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO tokens VALUES (7)")
        connection.execute("REINDEX TABLE tokens")
        connection.execute("INSERT INTO tokens VALUES (7)")

        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("REINDEX TABLE cards")
        connection.execute("BEGIN; DROP INDEX cards_number")
        assert query_value(connection, "SELECT number FROM cards GROUP BY 1 HAVING count(*) > 1") == 7
        connection.execute("DELETE FROM cards WHERE id = 2")
        connection.execute("CREATE UNIQUE INDEX cards_number ON cards (add_offset(number)); COMMIT")

        orphans = connection.execute(f"SELECT * FROM postings p WHERE {ORPHAN_CONDITION}").fetchall()
        assert orphans == [(20, 1)]
        connection.execute(f"DELETE FROM postings p WHERE {ORPHAN_CONDITION}")
        assert connection.execute("SELECT * FROM postings").fetchall() == [(3, 2)]
    group.stop()
    group.nodes[0].verify()
