"""Lookups that miss every cache, which overlap or are skipped."""

import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

ROW_COUNT = 60_000
ACCOUNT_COUNT = 200


def drop_table_files_from_page_cache(node):
    paths = list(node.data_directory.glob("engine/**/*.sst"))
    assert paths
    for path in paths:
        with path.open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_index_scans_return_rows_that_are_on_disk(start_group):
    group = start_group(1)
    node = group.nodes[0]
    with group.connect() as connection:
        connection.execute("CREATE TABLE postings (id int PRIMARY KEY, account int, memo text)")
        connection.execute("CREATE INDEX ON postings (account, id)")
        connection.execute(f"INSERT INTO postings SELECT n, mod(n, {ACCOUNT_COUNT}), repeat(n::text, 100) "
                           f"FROM generate_series(0, {ROW_COUNT - 1}) n")
    node.kill()
    drop_table_files_from_page_cache(node)
    group.start()

    def check_page(account):
        limit, offset = [1, 2, 20, 150, 1000][account % 5], account % 3
        with group.connect() as connection:
            rows = connection.execute(f"SELECT memo FROM postings WHERE account = {account} "
                                      f"ORDER BY id DESC LIMIT {limit} OFFSET {offset}").fetchall()
        expected_ids = range(account, ROW_COUNT, ACCOUNT_COUNT)[::-1][offset:offset + limit]
        assert rows == [(str(row_id) * 100,) for row_id in expected_ids]

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(check_page, range(0, ACCOUNT_COUNT, 13)))


@pytest.mark.parametrize("other_statements", [
    ["INSERT INTO payments VALUES ('{id}')"],
    ["BEGIN", "INSERT INTO payments VALUES ('{id}')", "PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'"],
    ["INSERT INTO payments SELECT '{id}' UNION ALL SELECT gen_random_uuid() FROM generate_series(1, 200000)"],
    ["DROP INDEX ids", "INSERT INTO payments VALUES ('{id}')", "CREATE UNIQUE INDEX ON payments (id)"],
    ["DROP INDEX ids", "INSERT INTO payments VALUES ('{id}')",
     "CREATE UNIQUE INDEX CONCURRENTLY ON payments (id)"],
], ids=["commit", "prepare", "large_write", "index_build", "concurrent_index_build"])
def test_generated_uuid_is_duplicate_after_another_write_and_after_restart(start_group, other_statements):
    group = start_group(1)
    with group.connect() as generator, group.connect() as writer:
        writer.execute("CREATE TABLE payments (id uuid); CREATE UNIQUE INDEX ids ON payments (id)")
        generator.execute("BEGIN")
        [(payment_id,)] = generator.execute("SELECT gen_random_uuid()")
        for statement in other_statements:
            writer.execute(statement.format(id=payment_id))
        for _ in range(20):  # Evicts the key from the row cache.
            writer.execute("INSERT INTO payments SELECT gen_random_uuid() FROM generate_series(1, 200)")
        with pytest.raises(psycopg.errors.UniqueViolation):
            generator.execute(f"INSERT INTO payments VALUES ('{payment_id}')")
    group.nodes[0].kill()
    group.start()
    with group.connect() as connection, pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute(f"INSERT INTO payments VALUES (gen_random_uuid()), ('{payment_id}')")
