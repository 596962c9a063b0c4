"""Random statements on a partitioned table with a generated column, an enum and an expression index."""

from random import Random

import psycopg
import pytest

from differential.expressions import expand_template

SCHEMA = """
DROP TYPE IF EXISTS entry_state;
CREATE TYPE entry_state AS ENUM ('pending', 'posted', 'failed');
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts SELECT generate_series(0, 9);
CREATE TABLE entries (
    id int, day int, account int REFERENCES accounts ON DELETE SET NULL, amount int CHECK (amount < 90),
    state entry_state DEFAULT 'pending', fee int GENERATED ALWAYS AS (amount / 10) STORED,
    PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE INDEX ON entries (account, day DESC);
CREATE INDEX ON entries (fee);
CREATE INDEX ON entries ((amount % 10), fee) WHERE state <> 'failed';
"""
# Events are compared without their order, which follows the plan.
TRIGGERS = """
CREATE TABLE events (name text, event text, partition text, old_row text, new_row text);
CREATE OR REPLACE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO events VALUES (TG_NAME, TG_OP, TG_TABLE_NAME, (OLD.id, OLD.day, OLD.amount)::text,
        (NEW.id, NEW.day, NEW.amount, CASE TG_WHEN WHEN 'AFTER' THEN NEW.fee END)::text);
    IF TG_LEVEL = 'STATEMENT' OR TG_WHEN = 'AFTER' THEN RETURN NULL; END IF;
    IF TG_OP = 'DELETE' THEN RETURN CASE WHEN OLD.amount % 11 <> 0 THEN OLD END; END IF;
    IF NEW.day % 13 = 0 THEN RETURN CASE TG_OP WHEN 'UPDATE' THEN NEW END; END IF;
    IF TG_OP = 'INSERT' OR NEW.day <> OLD.day THEN NEW.day := NEW.day + NEW.id % 2; END IF;
    IF TG_OP = 'INSERT' THEN NEW.amount := (NEW.amount + 10) % 70; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON entries
    FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER after_statement AFTER INSERT OR UPDATE OR DELETE ON entries EXECUTE FUNCTION record_event();
CREATE CONSTRAINT TRIGGER deferred_row AFTER INSERT OR UPDATE OR DELETE ON entries INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION record_event();
"""
TRIGGER_STATEMENTS = [
    "DELETE FROM events RETURNING *",
    "CREATE OR REPLACE TRIGGER after_row AFTER <INSERT|UPDATE|INSERT OR UPDATE OF day> ON entries "
    "FOR EACH ROW WHEN (NEW.amount > <NUMBER>) EXECUTE FUNCTION record_event()",
    "DROP TRIGGER after_row ON <entries|entries_1|entries_2|entries_3>",
    "ALTER TABLE entries <ENABLE|ENABLE|DISABLE> TRIGGER before_row",
    "SELECT tgrelid::regclass::text, tgname, tgparentid > 0, tgenabled "
    "FROM pg_trigger WHERE NOT tgisinternal",
]
REFERENCES = """
CREATE TABLE notes (id int PRIMARY KEY, entry int, day int,
                    FOREIGN KEY (entry, day) REFERENCES entries ON UPDATE CASCADE ON DELETE SET NULL);
CREATE TABLE disputes (id int PRIMARY KEY, entry int, day int, FOREIGN KEY (entry, day) REFERENCES entries);
"""
REFERENCE_STATEMENTS = [
    "INSERT INTO <notes|disputes> VALUES (<DIGIT>, <NUMBER>, <NUMBER>)",
    "INSERT INTO <notes|disputes> SELECT <DIGIT>, id, day FROM entries WHERE <TEST> ORDER BY <ORDER> LIMIT 1",
    "DELETE FROM <notes|disputes> WHERE id = <DIGIT> RETURNING *",
    "UPDATE entries SET day = <NUMBER> WHERE (id, day) IN (SELECT entry, day FROM <notes|disputes> "
    "WHERE id = <DIGIT>)",
    "DELETE FROM entries_<0|1|2|3> WHERE (id, day) IN (SELECT entry, day FROM <notes|disputes>)",
    "TRUNCATE entries_<0|1>",
]
DEDUPLICATED_TRANSFERS = """
CREATE TABLE transfers (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
CREATE TABLE first_transfers PARTITION OF transfers FOR VALUES IN (1);
CREATE TABLE other_transfers PARTITION OF transfers DEFAULT;
INSERT INTO transfers VALUES (1, 1), (2, 1);
CREATE OR REPLACE FUNCTION skip_duplicate() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN RETURN CASE WHEN NOT EXISTS (SELECT FROM transfers WHERE id = NEW.id) THEN NEW END; END';
CREATE TRIGGER deduplicate BEFORE INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION skip_duplicate();
"""
CHOICES = {
    "DIGIT": [str(number) for number in range(10)],
    "NUMBER": [str(number) for number in range(-2, 62)],
    "COLUMN": ["id", "day", "day", "amount"],
    "TEST": ["<COLUMN> = <NUMBER>", "<COLUMN> >= <NUMBER>", "<NUMBER> > <COLUMN>", "account = <DIGIT>",
             "day BETWEEN <NUMBER> AND <NUMBER>", "day IN (<NUMBER>, <NUMBER>, <NUMBER>)", "account IS NULL",
             "amount % 10 = <DIGIT> AND state <> 'failed'", "state > 'pending'"],
    "CONDITION": ["<TEST>", "<TEST> AND <TEST>", "(<TEST> OR <TEST>)"],
    "ALL": ["id, day, account, amount, state::text, fee"],  # The OID of the enum differs.
    "ROW": ["(<NUMBER>, <NUMBER>, <DIGIT>, <NUMBER>)"],
    "ORDER": ["id, day", "id DESC, day DESC", "day DESC, id", "account, day DESC, id", "fee, id, day"],
}
STATEMENTS = [
    "INSERT INTO entries VALUES <ROW>",
    "INSERT INTO entries VALUES <ROW>, <ROW> ON CONFLICT DO NOTHING",
    "INSERT INTO entries VALUES <ROW> ON CONFLICT (id, day) DO UPDATE SET amount = excluded.fee "
    "RETURNING <ALL>",
    "UPDATE entries SET amount = amount + <DIGIT>, state = '<posted|failed>' WHERE <CONDITION> "
    "RETURNING <ALL>",
    "UPDATE entries SET day = <NUMBER> WHERE id = <NUMBER>",
    "DELETE FROM entries WHERE account = <DIGIT> AND <CONDITION> "
    "RETURNING <ALL>",
    "SELECT <ALL> FROM entries WHERE <CONDITION> ORDER BY <ORDER> LIMIT <3|100>",
    "SELECT <id|day|amount|1> FROM entries WHERE <CONDITION> ORDER BY <ORDER> LIMIT <3|100>",
    "SELECT <id|day|amount> FROM entries ORDER BY <ORDER> LIMIT <3|100>",
    "SELECT tableoid::regclass, id FROM entries WHERE <CONDITION> ORDER BY <ORDER> FOR UPDATE",
    "SELECT a.id, min(e.day), count(*) FROM accounts a JOIN entries e ON e.<day|account> = a.id GROUP BY 1",
]


def generate_partition_change(random):
    number = random.randrange(6)
    bound = f"FOR VALUES FROM ({number * 10}) TO ({number * 10 + 10})" if number > 0 else "DEFAULT"
    return random.choice([
        f"CREATE TABLE entries_{number} PARTITION OF entries {bound}",
        f"ALTER TABLE entries ATTACH PARTITION entries_{number} {bound}"] * 3 + [
        f"ALTER TABLE entries DETACH PARTITION entries_{number}",
        f"DROP TABLE entries_{number}",
        random.choice([f"CREATE INDEX CONCURRENTLY amounts_{number} ON entries_{number} (amount, id)",
                       f"DROP INDEX CONCURRENTLY amounts_{number}"]),
        f"UPDATE entries_{number} SET day = day + 3 WHERE id / 10 = 1 AND day = "
        f"(SELECT max(day) FROM entries_{number})",
        f"DELETE FROM accounts WHERE id = {number}; INSERT INTO accounts VALUES ({number})"])


@pytest.mark.parametrize("extra_schema, extra_statements", [
    pytest.param("", [], id="plain"),
    pytest.param(TRIGGERS, TRIGGER_STATEMENTS, id="triggers"),
    pytest.param(REFERENCES, REFERENCE_STATEMENTS, id="references"),
    # PostgreSQL violates the keys if a trigger skips the insertion of a moved row.
    pytest.param(TRIGGERS.replace("NEW.day % 13 = 0", "false") + REFERENCES,
                 TRIGGER_STATEMENTS + REFERENCE_STATEMENTS, id="triggers_and_references")])
def test_random_statements_on_partitions(servers, seed, extra_schema, extra_statements):
    random = Random(seed)
    servers.execute(SCHEMA + extra_schema)
    templates = STATEMENTS + extra_statements
    for statement_count in range(2000):
        # References make many statements fail, so such a seed needs more of them.
        if statement_count >= 1500 and servers.success_count >= 1000:
            break
        statement = (generate_partition_change(random) if random.random() < 0.1
                     else expand_template(random, random.choice(templates), None, CHOICES))
        # The order of a scan decides which violation of several rows is reported.
        servers.compare(statement, is_ordered="ORDER BY" in statement,
                        ignores_violation_kind=not statement.startswith("INSERT"))
    servers.assert_no_differences(minimum_success_count=1000)


def test_partition_cannot_have_two_indexes_attached_to_one(servers):
    servers.execute(DEDUPLICATED_TRANSFERS)
    servers.execute("CREATE INDEX by_day ON transfers (day); CREATE INDEX second ON first_transfers (day)")
    assert servers.compare("ALTER INDEX by_day ATTACH PARTITION second").sqlstate == "55000"
    servers.assert_no_differences(minimum_success_count=0)


def test_insert_trigger_does_not_see_the_old_version_of_a_moved_row(servers):
    servers.execute(DEDUPLICATED_TRANSFERS)
    servers.compare("UPDATE transfers SET day = 2 WHERE id = 1")
    assert len(servers.compare("SELECT * FROM transfers").rows) == 2
    servers.assert_no_differences(minimum_success_count=2)


def test_insert_trigger_cannot_skip_a_moved_row_of_a_referenced_table(servers, single_node_group):
    servers.execute(DEDUPLICATED_TRANSFERS)
    servers.execute("CREATE TABLE disputes (id int, day int, FOREIGN KEY (id, day) REFERENCES transfers);"
                    "INSERT INTO disputes VALUES (1, 1)")
    with single_node_group.connect() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("UPDATE transfers SET id = 2, day = 2 WHERE id = 1")
    servers.compare("SELECT * FROM transfers")
    servers.assert_no_differences(minimum_success_count=1)


def test_partition_cannot_be_detached_before_a_deferred_check_of_its_rows(servers, single_node_group):
    """PostgreSQL commits the row without a parent."""
    servers.execute(DEDUPLICATED_TRANSFERS)
    servers.execute("CREATE TABLE days (day int PRIMARY KEY); INSERT INTO days VALUES (1);"
                    "ALTER TABLE transfers ADD FOREIGN KEY (day) REFERENCES days INITIALLY DEFERRED")
    with single_node_group.connect() as connection, pytest.raises(psycopg.errors.ObjectInUse):
        connection.execute("DELETE FROM days; ALTER TABLE transfers DETACH PARTITION first_transfers")


BOUNDARY_KEYS = {
    "bigint": ["-9223372036854775808", "-1", "0", "255", "256", "9223372036854775807"],
    "text": ["", "a", "a ", "ab", "b", "\U0010FFFF"],
    "bytea": [r"\x", r"\x00", r"\x00ff", r"\x01", r"\xff", r"\xffff"],
    "date": ["-infinity", "1999-12-31", "2000-01-01", "2000-09-12", "2024-02-29", "infinity"],
    "uuid": [digit * 32 for digit in "0178ef"],
}
KEY_TESTS = ["key = <KEY>", "key > <KEY>", "key >= <KEY>", "<KEY> > key", "<KEY> >= key", "key != <KEY>",
             "key IS NULL", "key IS NOT NULL", "key IN (<KEY>, <KEY>)", "key IS NOT DISTINCT FROM <KEY>"]
PRUNED_STATEMENTS = [
    "INSERT INTO items VALUES (<KEY>), (<KEY>)",
    "UPDATE items SET key = <KEY> WHERE <TEST> AND <TEST>",
    "DELETE FROM items WHERE <TEST> AND <TEST>",
    "SELECT tableoid::regclass, key FROM items WHERE <CONDITION>",
    "SELECT key FROM items WHERE <CONDITION> ORDER BY key <ASC|DESC> LIMIT 5",
    "SELECT count(*) FROM items a WHERE EXISTS (SELECT FROM items WHERE key = a.key AND <TEST>)",
]


@pytest.mark.parametrize("strategy", ["LIST", "HASH", "RANGE"])
@pytest.mark.parametrize("key_type", BOUNDARY_KEYS)
def test_pruning_with_null_and_boundary_keys(servers, seed, strategy, key_type):
    random = Random(seed)
    keys = [f"'{key}'::{key_type}" for key in BOUNDARY_KEYS[key_type]] + [f"NULL::{key_type}"]
    listed_keys = random.sample(keys, 6)
    bounds = {
        "LIST": [f"IN ({listed_keys[index]}, {listed_keys[index + 3]})" for index in range(3)],
        "HASH": [f"WITH (MODULUS {modulus}, REMAINDER {remainder})"
                 for modulus, remainder in [(2, 0), (4, 1), (4, 3)]],
        "RANGE": [f"FROM ({keys[index]}) TO ({keys[index + 1]})" for index in random.sample(range(5), 3)]}
    servers.execute(f"CREATE TABLE items (key {key_type}) PARTITION BY {strategy} (key)")
    for number, bound in enumerate(bounds[strategy]):
        servers.execute(f"CREATE TABLE items_{number} PARTITION OF items FOR VALUES {bound}")
    servers.compare("CREATE TABLE other_items PARTITION OF items DEFAULT")
    if seed % 2:
        servers.execute("CREATE INDEX ON items (key)")
    servers.disable_reference_pruning()
    choices = {"KEY": keys, "TEST": KEY_TESTS, "CONDITION": CHOICES["CONDITION"]}
    for _ in range(150):
        statement = expand_template(random, random.choice(PRUNED_STATEMENTS), None, choices)
        servers.compare(statement, is_ordered="ORDER BY" in statement)
    servers.assert_no_differences(minimum_success_count=150)
