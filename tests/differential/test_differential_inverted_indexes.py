"""Searches in GIN indexes while rows change, savepoints roll back and the indexes are rebuilt."""

from random import Random

from differential.expressions import expand_template

SCHEMA = """
CREATE EXTENSION btree_gin;
CREATE EXTENSION pg_trgm;
CREATE TABLE documents (id int {key}, kind int, body jsonb, paths jsonb, tags text[], amounts numeric[],
                        memo text) {partitioning};
"""
PARTITIONING = """PARTITION BY HASH (id);
CREATE TABLE documents_0 PARTITION OF documents FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE documents_1 PARTITION OF documents FOR VALUES WITH (MODULUS 2, REMAINDER 1)"""
# The columns of each index, and a condition that it must serve.
INDEXES = {
    "(body)": "body ? 'a'",
    "(paths jsonb_path_ops)": "paths @> '[1]'",
    "(kind, tags)": "tags && '{a}'",
    "(amounts) WHERE kind > 0": "amounts @> '{1}' AND kind > 0",
    "((paths -> 'a'))": "paths -> 'a' ?| '{a}'",
    "(memo gin_trgm_ops)": "memo ILIKE '%abc%'",
}
CHOICES = {
    "ID": [str(number) for number in range(300)],
    "WORD": ["a", "b", "c", "é"],
    "SCALAR": ['"<WORD>"', "1", "1.0", "2", "true", "null"],
    "JSON": ["<SCALAR>", "<SCALAR>", "[]", "{}", "[<JSON>, <SCALAR>]", '{"<WORD>": <JSON>}',
             '{"a": <JSON>, "b": <SCALAR>}'],
    "TAGS": ["NULL", "'{}'", "'{<WORD>}'", "'{<WORD>,<WORD>}'", "'{<WORD>,NULL,<WORD>}'"],
    "AMOUNTS": ["'{<1|1.00|2|3>}'", "'{<1|2.0>,<3|NULL>}'"],
    "TEXT": ["abc", "ABC", "Éb", "éb", "ca", "b\\%c", "_", "%"],
    "TEST": ["body @> '<JSON>'", "'<JSON>' <@ paths", "body <@ '<JSON>'", "body ? '<WORD>'", "body ?| <TAGS>",
             "body ?& <TAGS>", "paths -> 'a' @> '<JSON>'", "tags @> <TAGS>", "<TAGS> && tags",
             "tags = <TAGS>", "kind = <0|1|2>", "amounts @> <AMOUNTS> AND kind > 0",
             "memo <LIKE|ILIKE> '%<TEXT><TEXT>%'", "memo = '<TEXT><TEXT><TEXT>'"],
    "CONDITION": ["<TEST>", "<TEST>", "<TEST> AND <TEST>", "(<TEST> OR <TEST>)"],
    "ROW": ["(<ID>, <0|1|2>, '<JSON>', '<JSON>', <TAGS>, <AMOUNTS>, '<TEXT><TEXT><TEXT>')"],
    "UPDATE": ["UPDATE documents SET body = '<JSON>', tags = <TAGS> WHERE <CONDITION> AND id % 5 = <0|1|2>"],
}
STATEMENTS = ["SELECT id FROM documents WHERE <CONDITION>"] * 6 + [
    "INSERT INTO documents VALUES <ROW>, <ROW>, <ROW>, <ROW> ON CONFLICT DO NOTHING",
    "<UPDATE>",
    "UPDATE documents SET id = id + 1000 WHERE id = <ID>",
    "DELETE FROM documents WHERE <CONDITION> AND id % 30 = <0|1|2>",
    "BEGIN; <UPDATE>; SAVEPOINT s; <UPDATE>; ROLLBACK TO s; <UPDATE>; <COMMIT|ROLLBACK>",
    "SELECT id FROM documents WHERE <CONDITION> ORDER BY id <ASC|DESC> LIMIT 3 FOR UPDATE",
    "SELECT a.id, b.id FROM documents a JOIN documents b ON b.body @> a.paths WHERE a.id % 50 = <0|1>",
]


def test_random_searches(servers, single_node_group, seed):
    random = Random(seed)
    servers.execute(SCHEMA.format(key="" if seed % 3 == 1 else "PRIMARY KEY",
                                  partitioning=PARTITIONING if seed % 3 == 2 else ""))
    for number, (columns, condition) in enumerate(INDEXES.items()):
        option = "CONCURRENTLY" if seed % 3 != 2 and number % 2 else ""
        servers.execute(f"CREATE INDEX {option} index_{number} ON documents USING gin {columns}")
        with single_node_group.connect() as connection:
            plan = connection.execute(f"EXPLAIN SELECT nextval(0) FROM documents WHERE {condition} "
                                      "AND random() < 2").fetchall()  # A volatile condition keeps the rules.
        assert f"index_{number}" in str(plan)
        for _ in range(200):
            statement = expand_template(random, random.choice(STATEMENTS), None, CHOICES)
            servers.compare(statement, is_ordered="ORDER BY" in statement)
            assert not servers.differences  # Later differences would only follow from the first.
    servers.execute("DROP EXTENSION btree_gin, pg_trgm CASCADE")
    servers.assert_no_differences(minimum_success_count=1100)
