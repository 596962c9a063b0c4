"""A lateral item with side effects runs at most once for each row of its driving inputs, in every join order.

PostgreSQL's number of runs depends on its plan, so it supplies only the rows of the join.
"""

import re
from random import Random

import pytest

SCHEMA = """
    CREATE TABLE keyed (id int PRIMARY KEY, kind int);
    CREATE TABLE indexed (id int PRIMARY KEY, kind int);
    CREATE INDEX ON indexed (kind);
    CREATE TABLE plain (id int, kind int);
    CREATE TABLE divided (id int, kind int) PARTITION BY RANGE (id);
    CREATE TABLE divided_low PARTITION OF divided FOR VALUES FROM (0) TO (4);
    CREATE TABLE divided_high PARTITION OF divided DEFAULT;
    CREATE TABLE jobs (id int PRIMARY KEY, kind int, number bigint);
    CREATE INDEX ON jobs (kind);
    CREATE SEQUENCE numbers OWNED BY jobs.id;
    INSERT INTO keyed SELECT n, 1 + n % 3 FROM generate_series(1, 5) n;
    INSERT INTO indexed TABLE keyed;
    INSERT INTO plain TABLE keyed;
    INSERT INTO divided TABLE keyed;
    INSERT INTO jobs SELECT n, 1 + n % 4 FROM generate_series(1, 12) n"""
# Each has distinct values of `id`. {} is an earlier input.
INPUTS = ["keyed", "indexed", "plain", "divided", "(SELECT * FROM indexed)", "(TABLE keyed OFFSET 0)",
          "(VALUES (1, 2), (2, 2), (3, 1))", "unnest(ARRAY[1, 2, 4], ARRAY[1, 1, 3])",
          "(SELECT * FROM keyed WHERE id < 3 UNION ALL SELECT * FROM indexed WHERE id > 3)"]
LATERAL_INPUTS = ["LATERAL (VALUES (1, {}.kind), (2, 1))",
                  "LATERAL (SELECT * FROM indexed WHERE kind = {}.kind)"]
VOLATILE_ITEMS = ["LATERAL greatest(nextval('numbers'), 0 * {}.kind)",
                  "LATERAL (SELECT nextval('numbers'), {}.kind)",
                  "LATERAL (VALUES (nextval('numbers'), {}.kind))",
                  "LATERAL (SELECT nextval('numbers') FROM keyed WHERE id = {}.kind FOR SHARE)"]


def generate_equality(random, left_aliases, right_alias):
    left_column, right_column = random.choices(["id", "kind"], k=2)
    return f"{random.choice(left_aliases)}.{left_column} = {right_alias}.{right_column}"


def generate_join(random, item, earlier_inputs):
    """Returns a join with `item` among its inputs, the other aliases, and the index of `item`."""
    join, aliases = f"{random.choice(INPUTS)} t0 (id, kind)", ["t0"]
    earlier_count = random.randint(1, 3)
    for index in range(1, earlier_count + random.randint(1, 3)):
        kind = random.choice(["JOIN", "JOIN", "LEFT JOIN"])
        if index == earlier_count:
            join += f" {kind} {item.format(random.choice(aliases))} item (number) ON true"
            continue
        alias = f"t{index}"
        source = random.choice(earlier_inputs if index < earlier_count else INPUTS + LATERAL_INPUTS)
        condition = generate_equality(random, aliases, alias) if random.random() < 0.8 else "true"
        if source in INPUTS and random.random() < 0.15:
            kind = random.choice(["RIGHT JOIN", "FULL JOIN"])
        join += f" {kind} {source.format(random.choice(aliases))} {alias} (id, kind) ON {condition}"
        aliases.append(alias)
    return join, aliases, earlier_count


def generate_filter(random, aliases):
    conditions = ["true", "true", "{}.id = 2", "{}.kind = 2", "{}.id IN (SELECT kind FROM plain)"]
    return random.choice(conditions).format(random.choice(aliases))


def test_volatile_item_has_one_result_for_each_driving_row(single_node_group, servers, seed):
    random = Random(seed)
    servers.execute(SCHEMA + "; SET jit = off")
    with single_node_group.connect() as connection:
        for _ in range(100):
            join, aliases, earlier_count = generate_join(
                random, random.choice(VOLATILE_ITEMS), INPUTS + LATERAL_INPUTS)
            rows = f"FROM {join} WHERE {generate_filter(random, aliases)}"
            columns = ", ".join(f"{alias}.id" for alias in aliases)
            servers.compare(f"SELECT number > 0, {columns} {rows}")
            query = f"SELECT number, {columns} {rows}"
            runs = {(row[0], row[1:earlier_count + 1]) for row in connection.execute(query) if row[0]}
            referenced_index = int(re.findall(r"t(\d)\.kind", join.partition(" item (number)")[0])[-1])
            uses = {(number, driving_ids[referenced_index]) for number, driving_ids in runs}
            assert len({number for number, _ in uses}) == len(uses), f"reused result: {query}"
            assert len({driving_ids for _, driving_ids in runs}) == len(runs), f"repeated run: {query}"
    servers.assert_no_differences(minimum_success_count=100)


def test_locking_item_does_not_skip_written_rows(single_node_group, postgresql, servers, seed):
    random = Random(seed)
    servers.execute(SCHEMA)
    locking_clause = "FOR UPDATE SKIP LOCKED"
    item = f"LATERAL (SELECT id FROM jobs WHERE kind = {{}}.id ORDER BY id LIMIT 1 {locking_clause})"
    with single_node_group.connect() as connection, postgresql.connect(options="-c jit=off") as reference:
        for _ in range(100):
            join, aliases, _ = generate_join(random, item, INPUTS)
            # Under either condition, no run selects the rows that were deleted for another driving row.
            own_kind = re.search(r"(kind = \S+) ORDER BY", join)[1]
            condition = random.choice(["jobs.id = item.number", f"jobs.{own_kind}"])
            statement = f"""DELETE FROM jobs USING {join} WHERE {condition}
                AND item.number < 5 + jobs.id % 2 * 9
                AND {generate_filter(random, [*aliases, "jobs"])} RETURNING jobs.id"""
            with connection.transaction(force_rollback=True), reference.transaction(force_rollback=True):
                expected_rows = sorted(reference.execute(statement.replace(locking_clause, "")))
                assert sorted(connection.execute(statement)) == expected_rows, statement


@pytest.mark.long
def test_memoized_runs_spill(start_group):
    with start_group(node_count=1, memory_budget_mb=128).connect() as connection:
        connection.execute("""
            CREATE TABLE payments (reference text PRIMARY KEY, id int UNIQUE);
            INSERT INTO payments SELECT n || repeat('x', 2000), n FROM generate_series(0, 14999) n;
            CREATE SEQUENCE numbers""")
        assert connection.execute("""
            SELECT count(*), max(number), count(DISTINCT (p.id, number))
            FROM payments p CROSS JOIN LATERAL greatest(nextval('numbers'), 0 * p.id) number
            JOIN generate_series(1, 30000) n ON p.id = n % 15000""").fetchone() == (30000, 15000, 15000)
