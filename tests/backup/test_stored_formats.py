"""Opens the files that earlier releases wrote. format_fixture.py describes their content."""

import shutil
import tarfile
from decimal import Decimal

import psycopg
import pytest

from format_fixture import FIXTURE_DIRECTORY, PASSWORD, install_stored_data
from support.commands import run_tallydb
from support.replica_group import query_value
from support.repository import invert_middle_byte
from support.standalone_node import StandaloneNode


@pytest.fixture
def fixture_name():
    return "version-1"


@pytest.fixture
def stored_directory(fixture_name, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / f"{fixture_name}.tar.gz") as archive:
        archive.extractall(tmp_path / "stored")
    return tmp_path / "stored"


@pytest.fixture
def node(tmp_path):
    with StandaloneNode(tmp_path / "node", PASSWORD) as standalone_node:
        yield standalone_node


def check_content(connection):
    assert query_value(connection, "SELECT gid FROM pg_prepared_xacts") == "open"
    with pytest.raises(psycopg.errors.LockNotAvailable):
        connection.execute("SELECT FROM accounts WHERE id = 1 FOR UPDATE NOWAIT")
    connection.execute("COMMIT PREPARED 'decided'")
    connection.execute("COMMIT PREPARED 'open'")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO accounts (owner) VALUES ('c')")
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("INSERT INTO accounts (balance) VALUES (-1)")
    rows = connection.execute(
        "SELECT id, owner, balance FROM accounts WHERE details ->> 'tier' = '1'"
        " AND opened = '2027-01-01 00:00+00' AND tag = '00000000-0000-0000-0000-000000000001' ORDER BY id"
    )
    assert rows.fetchall() == [(1, "a", 70), (2, "b", Decimal("100.25")), (3, "c", 5)]


def test_opens_stored_data_directory(stored_directory, node):
    install_stored_data(stored_directory, node)
    run_tallydb("verify", "--data-dir", node.data_directory)

    with node.start() as connection:
        check_content(connection)
    node.stop_and_verify()


def create_stored_node(stored_directory, node, is_restored):
    if is_restored:
        repository = stored_directory / "repository"
        node.create("restore", "--repository", repository, "--archive", repository)
    else:
        install_stored_data(stored_directory, node)


@pytest.mark.parametrize("fixture_name", ["version-2", "version-3", "release-0.3.0", "version-4"])
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("is_finalized", [False, True])
def test_opens_the_objects_of_version_2(stored_directory, node, fixture_name, is_restored, is_finalized):
    create_stored_node(stored_directory, node, is_restored)

    with node.start() as connection:
        if is_finalized:
            run_tallydb("upgrade", "finalize", "--data-dir", node.data_directory)
        if fixture_name == "version-4":
            connection.execute("COMMIT PREPARED 'published'")
        connection.execute("SET search_path = books, public")
        connection.execute("INSERT INTO entries VALUES (4, 'debit', 80, '{}')")  # Beside the reservation.
        connection.execute("COMMIT PREPARED 'reserved'")
        connection.execute("COMMIT PREPARED 'spilled'")
        check_content(connection)
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("INSERT INTO entries VALUES (5, 'debit', 0)")
        assert connection.execute("""
            SELECT (SELECT total FROM totals), (SELECT count(*) FROM documents),
                   (SELECT sum(doubled) FROM credits WHERE tags @> '{"card": 1}'),
                   (SELECT amount FROM entries WHERE id = 2),
                   (SELECT pg_xact_status(id::xid8) FROM transaction_ids)
            """).fetchone() == (150, 5000, 100, 20, "committed")
    node.stop_and_verify()


@pytest.mark.parametrize("fixture_name", ["version-4"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_opens_the_objects_of_version_4(stored_directory, node, is_restored):
    create_stored_node(stored_directory, node, is_restored)

    with node.start() as connection:
        connection.execute("COMMIT PREPARED 'published'")
        for duplicate_row in ["(3, -1, 0, 'new')", "(3, 3, 0, 'r1')"]:
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute(f"INSERT INTO payments VALUES {duplicate_row}")
        assert connection.execute("""
            SELECT count(*), sum(amount), (SELECT amount FROM payments WHERE new_id = -2000),
                   pg_has_role('manager', 'tellers', 'MEMBER WITH ADMIN OPTION')
            FROM payments""").fetchone() == (2002, 5_002_001_007, 2000, True)
        # The test's own key makes this another group, which invalidates the slot.
        assert connection.execute("""
            SELECT slot_name, wal_status, tablename, rowfilter
            FROM pg_replication_slots, pg_publication_tables
            """).fetchall() == [("capture", "lost", "payments", "(new_id > 0)")]
    node.stop_and_verify()


def test_prepared_increment_survives_a_restart_in_the_stored_format(stored_directory, node):
    install_stored_data(stored_directory, node)
    with node.start() as connection:
        connection.execute("""
            CREATE TABLE wallets (id int PRIMARY KEY, balance int) WITH (row_locking = 'escrow');
            INSERT INTO wallets VALUES (1, 100)""")
        connection.execute("BEGIN; UPDATE wallets SET balance = balance - 30 WHERE id = 1")
        connection.execute("PREPARE TRANSACTION 'debit'")
    node.stop_and_verify()

    with node.start() as connection:
        connection.execute("COMMIT PREPARED 'debit'")
        assert query_value(connection, "SELECT balance FROM wallets") == 70


def test_restores_stored_backup_and_archive(stored_directory, node):
    repository = stored_directory / "repository"
    node.create("restore", "--repository", repository, "--archive", repository)

    with node.start() as connection:
        check_content(connection)
    node.stop_and_verify()


def test_stored_backup_with_a_separate_archive_needs_its_path(stored_directory, node):
    repository, archive = stored_directory / "repository", stored_directory / "archive"
    shutil.copytree(repository, archive, ignore=shutil.ignore_patterns("backups"))
    shutil.rmtree(repository / "archive")

    result = node.create("restore", "--repository", repository, check=False)
    assert (result.returncode, "--archive" in result.stderr) == (1, True)
    node.create("restore", "--repository", repository, "--archive", archive)
    with node.start() as connection:
        check_content(connection)


def test_encrypted_backup_of_stored_table_files_is_verified(stored_directory, node, tmp_path):
    install_stored_data(stored_directory, node)
    stored_name = next(node.data_directory.glob("engine/*.sst")).name
    (tmp_path / "key").write_text("5a" * 32)
    options = ["--repository", tmp_path / "encrypted", "--key-file", tmp_path / "key"]
    with node.start():
        run_tallydb("backup", "--data-dir", node.data_directory, *options)

    invert_middle_byte(next(tmp_path.glob(f"encrypted/backups/*/engine/{stored_name}")))
    assert stored_name in run_tallydb("repository", "verify", *options, check=False).stderr
