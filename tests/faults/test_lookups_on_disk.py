"""Lookups that miss every cache, which overlap or are skipped."""

import hashlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.fault_group import RAPID_PURGE_SETTINGS
from support.waiting import wait_until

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


def fail_over(group):
    old_primary = group.wait_for_primary()
    group.kill_nodes([old_primary])
    group.wait_for_primary(excluded_nodes=[old_primary])


def cut_power(group):
    group.cut_power(group.nodes, random.Random(1))
    group.start()


def promote_seeded_node(group):
    with group.connect() as connection:
        connection.execute("CREATE TABLE filler (content bytea)")
        for _ in range(6):
            connection.execute("INSERT INTO filler VALUES (%s)", (os.urandom(500_000),))
    wait_until(lambda: all(report["first_log_index"] > 2 for report in group.get_status()["nodes"]),
               "a new node needs a seed")
    node = group.get_replicas()[0]
    group.erase_disk(node)
    group.start()
    group.wait_for_voters()
    group.wait_for_replicas()  # A node votes before its seed is complete.
    group.promote_node(node)


@pytest.mark.parametrize("replace_primary", [fail_over, cut_power, promote_seeded_node])
def test_generated_uuid_is_duplicate_on_next_primary(start_fault_group, replace_primary):
    group = start_fault_group(node_count=3, **RAPID_PURGE_SETTINGS)
    insertion = "INSERT INTO payments VALUES (gen_random_uuid()) RETURNING id"
    with group.connect() as connection:
        connection.execute("CREATE TABLE payments (id uuid PRIMARY KEY)")
        [(committed_id,)] = connection.execute(insertion)
        connection.execute("BEGIN")
        [(prepared_id,)] = connection.execute(insertion)
        connection.execute("PREPARE TRANSACTION 'p'")
    replace_primary(group)
    with group.connect() as generator, group.connect() as writer:
        generator.execute("BEGIN")
        [(new_id,)] = generator.execute("SELECT gen_random_uuid()")
        writer.execute("COMMIT PREPARED 'p'")
        writer.execute(f"INSERT INTO payments VALUES ('{new_id}')")
        for _ in range(20):  # Evicts the keys from the row cache.
            writer.execute("INSERT INTO payments SELECT gen_random_uuid() FROM generate_series(1, 200)")
        for payment_id in committed_id, prepared_id, new_id:
            with pytest.raises(psycopg.errors.UniqueViolation), generator.transaction():
                generator.execute(f"INSERT INTO payments VALUES ('{payment_id}')")


def test_uniqueness_and_foreign_key_checks_find_keys_that_are_on_disk(start_group):
    group = start_group(1)
    node = group.nodes[0]
    with group.connect() as connection:
        connection.execute(f"""
            CREATE TABLE orders (id int PRIMARY KEY, code text UNIQUE, memo text);
            CREATE TABLE items (order_id bigint REFERENCES orders, code text REFERENCES orders (code));
            INSERT INTO orders SELECT 2 * n, md5((2 * n)::text), repeat(n::text, 100)
                FROM generate_series(0, {ROW_COUNT - 1}) n""")
    node.kill()
    drop_table_files_from_page_cache(node)
    group.start()

    order_ids = random.Random(1).sample(range(2, 2 * ROW_COUNT, 2), 1100)
    insert_items = "INSERT INTO items SELECT id, nullif(md5(id::text), %s) FROM unnest(%s::int[]) id"
    with group.connect() as connection:
        with pytest.raises(psycopg.errors.ForeignKeyViolation, match=r"\(order_id\)=\(7\)"):
            connection.execute(insert_items, ("", order_ids[:150] + [7, 9] + order_ids[150:300]))
        null_code = hashlib.md5(str(order_ids[310]).encode()).hexdigest()
        assert connection.execute(insert_items, (null_code, order_ids[300:600])).rowcount == 300
        new_ids = [order_id + index % 2 for index, order_id in enumerate(order_ids[600:900])]
        inserted_rows = connection.execute("""
            INSERT INTO orders SELECT id, md5(id::text) FROM unnest(%s::int[]) id
            ON CONFLICT DO NOTHING RETURNING id""", (new_ids,)).fetchall()
        assert inserted_rows == [(order_id,) for order_id in new_ids[1::2]]

        # The first error is that of the first row, although later rows were computed.
        insert_orders = """INSERT INTO orders SELECT nullif(id, -1), (100 / id)::text || '/' || id
                           FROM unnest(%s::int[]) id ON CONFLICT (id) DO NOTHING"""
        errors = psycopg.errors
        for index, (last_ids, error) in enumerate([([-1, 0], errors.NotNullViolation),
                                                   ([0, -1], errors.DivisionByZero)]):
            with pytest.raises(error):
                connection.execute(insert_orders, (order_ids[900 + 100 * index:][:100] + last_ids,))
