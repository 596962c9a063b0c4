"""Creates the stored data directory and repository that later releases must open.

Usage, once for each new format version: PYTHONPATH=tests python3 tests/backup/format_fixture.py NAME
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from support.commands import run_tallydb
from support.replica_group import query_value
from support.standalone_node import StandaloneNode
from support.waiting import wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
PASSWORD = "fixture"
# The configuration and the credentials are not stored; a test generates its own.
DATA_NAMES = ["identity", "raft_state", "durable_point", "log", "engine"]

STATEMENTS_BEFORE_BACKUP = [
    "CREATE TABLE accounts (id serial PRIMARY KEY, owner text UNIQUE,"
    " balance numeric(12, 2) CHECK (balance >= 0), tag uuid DEFAULT '00000000-0000-0000-0000-000000000001',"
    " opened timestamptz DEFAULT '2027-01-01 00:00+00', details jsonb DEFAULT '{\"tier\": 1}')",
    "INSERT INTO accounts (owner, balance) VALUES ('a', 100), ('b', 100)",
    "CREATE TABLE dropped (id int); INSERT INTO dropped VALUES (1)",
    "DROP TABLE dropped",
    "BEGIN; UPDATE accounts SET balance = balance + 0.25 WHERE owner = 'b'; PREPARE TRANSACTION 'decided'",
    "COMMIT PREPARED 'decided'",
    "BEGIN; UPDATE accounts SET balance = balance - 30 WHERE owner = 'a'; PREPARE TRANSACTION 'open'",
]
VERSION_2_STATEMENTS = [
    """CREATE SCHEMA books; CREATE TYPE books.side AS ENUM ('debit', 'credit');
    CREATE DOMAIN books.amount AS bigint CHECK (VALUE > 0);
    CREATE TABLE books.totals (id int PRIMARY KEY, total bigint) WITH (row_locking = 'escrow');
    INSERT INTO books.totals VALUES (1, 0);
    CREATE TABLE books.entries (id int PRIMARY KEY, side books.side, amount books.amount, tags jsonb,
                                doubled bigint GENERATED ALWAYS AS (amount * 2) STORED)
        PARTITION BY HASH (id);
    CREATE TABLE books.even PARTITION OF books.entries FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE books.odd PARTITION OF books.entries FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE INDEX ON books.entries USING gin (tags);
    CREATE VIEW books.credits AS SELECT * FROM books.entries WHERE side = 'credit';
    CREATE FUNCTION books.add_entry() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN UPDATE books.totals SET total = total + NEW.amount WHERE id = 1; RETURN NULL; END';
    CREATE TRIGGER add_entry AFTER INSERT ON books.entries FOR EACH ROW EXECUTE FUNCTION books.add_entry();
    INSERT INTO books.entries VALUES (1, 'credit', 10, '{"card": 1}'), (2, 'debit', 20, '{"card": 2}');
    CREATE TABLE books.documents (id int PRIMARY KEY, body text)""",
    "CREATE TABLE books.transaction_ids AS SELECT pg_current_xact_id()::text AS id",
    """BEGIN; INSERT INTO books.entries VALUES (3, 'credit', 40, '{"card": 1}');
    PREPARE TRANSACTION 'reserved'""",
    """BEGIN; INSERT INTO books.documents SELECT id, repeat('x', 1000) FROM generate_series(1, 5000) id;
    PREPARE TRANSACTION 'spilled'""",
]
VERSION_4_STATEMENTS = [
    """CREATE TABLE payments (id int PRIMARY KEY, new_id bigint NOT NULL, amount int, reference text);
    INSERT INTO payments SELECT id, -id, id, 'R' || id FROM generate_series(1, 2000) id;
    CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
    CREATE UNIQUE INDEX ON payments (fold_case(reference));
    CREATE UNIQUE INDEX payments_new_id ON payments (new_id);
    CREATE ROLE tellers; CREATE ROLE manager CREATEROLE; GRANT tellers TO manager WITH ADMIN OPTION""",
    "ALTER TABLE payments ALTER amount TYPE bigint",
    "ALTER TABLE payments DROP CONSTRAINT payments_pkey, ADD PRIMARY KEY USING INDEX payments_new_id",
    "CREATE PUBLICATION capture FOR TABLE payments WHERE (new_id > 0)",
    "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')",
    "INSERT INTO payments VALUES (1, 1, 5000000000, 'wide')",
    "BEGIN; INSERT INTO payments VALUES (2, 2, 7, 'prepared'); PREPARE TRANSACTION 'published'",
]
STATEMENT_AFTER_BACKUP = "INSERT INTO accounts (owner, balance) VALUES ('c', 5)"


def initialize_node(node, *arguments):
    password_path = node.data_directory.parent / "password"
    password_path.write_text(PASSWORD)
    node.create("init", "--password-file", password_path, *arguments)


def install_stored_data(stored_directory, node):
    initialize_node(node)
    for name in DATA_NAMES:
        shutil.rmtree(node.data_directory / name, ignore_errors=True)
        (stored_directory / "node" / name).replace(node.data_directory / name)


def create_fixture(directory, archive_path):
    repository = directory / "repository"
    with StandaloneNode(directory / "node", PASSWORD) as node:
        initialize_node(node, f"--set=log_archive_directory={repository}")
        connection = node.start()
        for statement in STATEMENTS_BEFORE_BACKUP + VERSION_2_STATEMENTS + VERSION_4_STATEMENTS:
            connection.execute(statement)
        run_tallydb("backup", "--data-dir", node.data_directory, "--repository", repository)
        connection.execute(STATEMENT_AFTER_BACKUP)
        index = query_value(connection, "SELECT tallydb_last_commit_index()")
        wait_until(lambda: list(repository.glob(f"archive/*/*-{index:014}-*.entries")), "the log is archived")
    # The node was killed, so its last commit is in the log and the write-ahead log only.
    with tarfile.open(archive_path, "x:gz") as archive:
        archive.add(repository, "repository")
        for name in DATA_NAMES:
            archive.add(node.data_directory / name, f"node/{name}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_fixture(Path(temporary_directory), FIXTURE_DIRECTORY / f"{sys.argv[1]}.tar.gz")
