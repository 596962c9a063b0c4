"""The audit records of denied statements, of superusers' statements and of table access."""

import contextlib

import psycopg
import pytest

from operations.node_settings import change_settings, reload_node
from operations.test_diagnosis import read_audit_records, read_log
from support.waiting import wait_until

CARD_NUMBER = 4111111111111111
SCHEMA = """
CREATE ROLE auditor; CREATE USER teller PASSWORD 'teller';
CREATE TABLE owners (id int PRIMARY KEY);
CREATE TABLE cards (number bigint PRIMARY KEY, owner_id int REFERENCES owners ON DELETE CASCADE);
CREATE TABLE charges (card bigint REFERENCES cards); CREATE TABLE keys (secret text);
CREATE TABLE tokens (id int) PARTITION BY RANGE (id);
CREATE TABLE first_tokens PARTITION OF tokens FOR VALUES FROM (0) TO (10);
CREATE SCHEMA vault; CREATE TABLE vault.keys (secret text);
CREATE VIEW card_numbers AS SELECT number FROM cards;
CREATE FUNCTION count_cards() RETURNS bigint LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT count(*) FROM cards); END';
CREATE FUNCTION list_cards() RETURNS SETOF cards STABLE LANGUAGE sql AS 'TABLE cards';
GRANT ALL ON owners, cards, charges, tokens, first_tokens, card_numbers TO teller;
GRANT CREATE ON SCHEMA public TO teller;
GRANT SELECT (number) ON cards TO auditor; GRANT SELECT ON tokens TO auditor"""


@pytest.fixture(scope="module")
def node(start_module_group):
    group = start_module_group(1, audit_role="auditor")
    with group.connect() as connection:
        connection.execute(SCHEMA)
    return group.nodes[0]


def list_events(node, connection):
    """Returns the records of the session between its login and a marker that this function causes."""
    with pytest.raises(psycopg.Error):
        connection.execute("DROP TABLE marker")

    def read_events():
        records = [
            record
            for record in read_audit_records(node)
            if record.get("pid") == str(connection.info.backend_pid)
        ]
        return (
            records
            if any(record["event"] == "ddl" and "marker" in record["statement"] for record in records)
            else None
        )

    return [
        (record["event"], record.get("table") or record["statement"])
        for record in wait_until(read_events, "the marker is in the log")
        if record["event"] in ("read", "write", "denied", "superuser") and "marker" not in record["statement"]
    ]


@pytest.mark.parametrize(
    "statement, expected_events",
    [
        (f"SELECT * FROM cards WHERE number = {CARD_NUMBER}", {("read", "cards")}),
        (f"INSERT INTO cards VALUES ('{CARD_NUMBER}')", {("write", "cards")}),
        ("TABLE card_numbers", {("read", "cards")}),
        ("SELECT count_cards()", {("read", "cards")}),
        ("SELECT * FROM list_cards()", {("read", "cards")}),
        ("DO $$ BEGIN EXECUTE 'TABLE cards'; END $$", {("read", "cards")}),
        ("PREPARE query AS TABLE cards; EXECUTE query", {("read", "cards")}),
        ("DECLARE numbers CURSOR WITH HOLD FOR TABLE cards", {("read", "cards")}),
        ("CREATE TEMPORARY TABLE numbers AS TABLE cards", {("read", "cards")}),
        ("INSERT INTO owners VALUES (1); DELETE FROM owners", {("write", "cards")}),
        ("CREATE MATERIALIZED VIEW card_copies AS TABLE cards", {("read", "cards")}),
        ("TABLE first_tokens", {("read", "first_tokens")}),
        ("INSERT INTO charges VALUES (NULL); TABLE owners", set()),
        (
            f"SELECT * FROM keys WHERE secret = '{CARD_NUMBER}'",
            {("denied", "SELECT * FROM keys WHERE secret = $1")},
        ),
        ("TRUNCATE owners CASCADE", {("write", "cards")}),
        ("TABLE vault.keys", {("denied", "TABLE vault.keys")}),
        (f"SET session_replication_role = {CARD_NUMBER}", {("denied", "SET session_replication_role = $1")}),
        pytest.param(f"/*{'x' * 20_000}*/ TABLE keys", {("denied", "TABLE keys")}, id="long comment"),
        ("DO $$ BEGIN LOCK keys; EXCEPTION WHEN OTHERS THEN END $$", {("denied", "DO $1")}),
        ("DO $$ BEGIN PERFORM FROM keys; EXCEPTION WHEN OTHERS THEN END $$", {("denied", "DO $1")}),
    ],
)
def test_statement_is_audited_without_its_values(node, statement, expected_events):
    with node.connect(user="teller", password="teller") as connection:
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            connection.execute(statement)
        assert set(list_events(node, connection)) == expected_events
    assert str(CARD_NUMBER) not in read_log(node)


def test_each_execution_and_copy_has_a_record(node):
    with node.connect(user="teller", password="teller") as connection, connection.cursor() as cursor:
        for _ in range(3):
            connection.execute("SELECT * FROM cards WHERE number = %s", [CARD_NUMBER], prepare=True)
        with cursor.copy("COPY cards (number) FROM STDIN") as copy:
            copy.write_row([1])
        with cursor.copy("COPY cards TO STDOUT") as copy:
            list(copy)
        assert list_events(node, connection) == [("read", "cards")] * 3 + [
            ("write", "cards"),
            ("read", "cards"),
        ]


def test_reload_audits_the_open_session_of_a_superuser(start_group):
    node = start_group(1).nodes[0]
    with node.connect() as connection:
        connection.execute("CREATE TABLE accounts (balance bigint); CREATE ROLE teller")
        change_settings(node, audit_superusers=True)
        reload_node(node)
        connection.execute("UPDATE accounts SET balance = %s", [CARD_NUMBER], prepare=True)
        connection.execute(f"/*{'x' * 20_000}*/ DELETE FROM accounts")
        connection.execute(f"SET ROLE teller; SELECT {CARD_NUMBER}")
        assert list_events(node, connection) == [
            ("superuser", statement)
            for statement in (
                "UPDATE accounts SET balance = $1",
                "DELETE FROM accounts",
                "SET ROLE teller",
                "SELECT $1",
            )
        ]
    assert str(CARD_NUMBER) not in read_log(node)
    change_settings(node, audit_log="changes")
    assert "need audit_log" in reload_node(node, check=False).stderr
