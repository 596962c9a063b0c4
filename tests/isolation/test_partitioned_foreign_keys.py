"""A foreign key between partitioned tables holds while writers race with ATTACH and DETACH on both sides."""

import collections
import concurrent.futures
from random import Random

import psycopg
import pytest

from differential.expressions import expand_template

CLIENT_COUNT = 4
TRANSACTION_COUNT = 400
SCHEMA = """
CREATE TABLE parents (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE children (id int, parent int REFERENCES parents {options}) PARTITION BY RANGE (id);
"""
BOUNDS = ["FOR VALUES FROM (0) TO (2)", "FOR VALUES FROM (2) TO (4)"]
PARTITIONS = [(table, f"{table}_{number}", bound)
              for table in ["parents", "children"] for number, bound in enumerate(BOUNDS)]
CHOICES = {
    "ID": ["0", "1", "2", "3"],
    "PARENTS": ["parents", "parents_0", "parents_1"],
    "CHILDREN": ["children", "children_0", "children_1"],
}
STATEMENTS = [
    "INSERT INTO parents VALUES (<ID>) ON CONFLICT DO NOTHING",
    "DELETE FROM <PARENTS> WHERE id = <ID>",
    "UPDATE <PARENTS> SET id = <ID> WHERE id = <ID>",
    "INSERT INTO <CHILDREN> VALUES (<ID>, <ID>)",
    "UPDATE <CHILDREN> SET <id|parent> = <ID>",
    "DELETE FROM <CHILDREN>",
] * 4 + [
    f"ALTER TABLE {table} {command}" for table, name, bound in PARTITIONS
    for command in [f"DETACH PARTITION {name}", *[f"ATTACH PARTITION {name} {bound}"] * 3]
] + ["ALTER TABLE children_<0|1> DROP CONSTRAINT children_parent_fkey"] * 4
# A detached partition keeps the key until it is dropped.
ORPHAN_QUERY = " UNION ALL ".join(
    f"SELECT * FROM {name} WHERE parent NOT IN (SELECT id FROM parents) "
    f"AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = '{name}'::regclass AND contype = 'f')"
    for name in ["children_0", "children_1"])
EXPECTED_SQLSTATE_PREFIXES = ("23", "40", "55006", "55P03", "42P01", "42P16", "42704", "42809")


def run_transactions(group, client_index):
    random, counts = Random(client_index), collections.Counter()
    with group.connect() as connection:
        for _ in range(TRANSACTION_COUNT):
            level = random.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
            templates = random.sample(STATEMENTS, random.randint(1, 2))
            try:
                connection.execute(f"BEGIN ISOLATION LEVEL {level}")
                for template in templates:
                    connection.execute(expand_template(random, template, None, CHOICES))
                connection.execute("COMMIT")
                counts.update(template.split()[0] for template in templates)
                assert connection.execute(ORPHAN_QUERY).fetchall() == []
            except psycopg.Error as error:
                assert error.sqlstate.startswith(EXPECTED_SQLSTATE_PREFIXES), error
                connection.execute("ROLLBACK")
    return counts


@pytest.mark.parametrize("options", ["", "INITIALLY DEFERRED", "ON UPDATE CASCADE ON DELETE CASCADE"])
def test_no_row_loses_its_parent(single_node_group, options):
    with single_node_group.connect() as connection:
        for table, name, _ in PARTITIONS:
            connection.execute(f"DROP TABLE IF EXISTS {table}, {name} CASCADE")
        connection.execute(SCHEMA.format(options=options))
        for table, name, bound in PARTITIONS:
            connection.execute(f"CREATE TABLE {name} PARTITION OF {table} {bound}")
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(run_transactions, single_node_group, index)
                   for index in range(CLIENT_COUNT)]
        counts = sum((future.result() for future in futures), collections.Counter())
    assert counts["ALTER"] >= 20 and counts["INSERT"] >= 20, counts
