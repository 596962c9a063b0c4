"""Functions, procedures and triggers on real servers: drivers, limits, concurrency and replicas."""

import concurrent.futures
from random import Random

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until

ENDLESS_BLOCKS = {
    "loop": "DO $$ BEGIN LOOP END LOOP; END $$",
    "statements": "DO $$ BEGIN LOOP PERFORM FROM generate_series(1, 2); END LOOP; END $$",
    "handler": "DO $$ BEGIN LOOP BEGIN RAISE 'again'; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$",
    "commits": "DO $$ BEGIN LOOP COMMIT; END LOOP; END $$",
}
REFUSED_BLOCKS = {
    "nesting": ("BEGIN " * 5000 + "END; " * 5000, "54001"),
    "variables": ("DECLARE " + "".join(f"v{index} int; " for index in range(10_001)) + "BEGIN END", "54000"),
    "value_size": ("DECLARE t text := 'x'; BEGIN LOOP t := t || t; END LOOP; END", "53200|54000"),
    "subscript": ("DECLARE a int[] := '{1}'; BEGIN a[2000000000] := 1; END", "54000"),
}
LEDGER_SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, version int NOT NULL);
CREATE TABLE postings (account_id int REFERENCES accounts, version int, amount int, balance_after int,
                       PRIMARY KEY (account_id, version));
INSERT INTO accounts SELECT generate_series(1, 3), 0, 0;
CREATE FUNCTION apply_posting() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + NEW.amount, version = version + 1 WHERE id = NEW.account_id;
    RETURN NULL;
END $$;
CREATE TRIGGER apply_posting AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION apply_posting();
CREATE FUNCTION transfer(debit_id int, credit_id int, amount int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    debit accounts;
    credit accounts;
BEGIN
    PERFORM FROM accounts WHERE id IN (debit_id, credit_id) ORDER BY id FOR UPDATE;
    SELECT * INTO STRICT debit FROM accounts WHERE id = debit_id;
    SELECT * INTO STRICT credit FROM accounts WHERE id = credit_id FOR UPDATE;
    INSERT INTO postings VALUES (debit_id, debit.version + 1, -amount, debit.balance - amount),
                                (credit_id, credit.version + 1, amount, credit.balance + amount);
END $$;
"""


@pytest.fixture
def connection(single_node_group):
    with single_node_group.connect() as connection:
        yield connection


@pytest.mark.parametrize("name", ENDLESS_BLOCKS)
def test_statement_timeout_ends_an_endless_block(connection, name):
    connection.execute("SET statement_timeout = 100")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(ENDLESS_BLOCKS[name])


def test_endless_block_shares_its_thread_and_can_be_canceled(start_group):
    group = start_group(node_count=1, sql_thread_count=1)
    with group.connect() as busy, group.connect() as other, concurrent.futures.ThreadPoolExecutor() as pool:
        for block in ENDLESS_BLOCKS.values():
            result = pool.submit(busy.execute, block)
            query = "SELECT count(*) FROM pg_stat_activity WHERE query = %s"
            wait_until(lambda: query_value(other, query, [block]), "the block to run")
            other.execute("SELECT pg_cancel_backend(%s)", [busy.info.backend_pid])
            assert isinstance(result.exception(timeout=60), psycopg.errors.QueryCanceled)


@pytest.mark.parametrize("name", REFUSED_BLOCKS)
def test_block_past_a_limit_is_refused(connection, name):
    body, expected_sqlstates = REFUSED_BLOCKS[name]
    with pytest.raises(psycopg.Error) as error:
        connection.execute(f"DO $$ {body} $$")
    assert error.value.sqlstate in expected_sqlstates.split("|")
    assert query_value(connection, "SELECT 1") == 1


def test_notices_follow_client_min_messages(connection):
    notices = []
    connection.add_notice_handler(
        lambda notice: notices.append((notice.severity, notice.sqlstate, notice.message_primary)))
    block = """DO $$ BEGIN
        RAISE DEBUG 'a'; RAISE LOG 'b'; RAISE NOTICE 'c'; RAISE WARNING 'd'; RAISE INFO 'e'; END $$"""
    expected = [("DEBUG", "00000", "a"), ("LOG", "00000", "b"), ("NOTICE", "00000", "c"),
                ("WARNING", "01000", "d"), ("INFO", "00000", "e")]
    for index, level in enumerate(["debug1", "log", "notice", "warning", "error"]):
        connection.execute(f"SET client_min_messages = {level}")
        notices.clear()
        connection.execute(block)
        assert notices == expected[index:]


def test_error_has_the_fields_of_raise_and_the_call_stack(connection):
    connection.execute("""
        CREATE FUNCTION reject_amount(amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        RAISE check_violation USING MESSAGE = 'amount ' || amount,
            SCHEMA = 's', TABLE = 't', DATATYPE = 'd';
        END $$""")
    with pytest.raises(psycopg.errors.CheckViolation) as error:
        connection.execute("DO $$ BEGIN PERFORM reject_amount(5); END $$")
    fields = error.value.diag
    assert fields.message_primary == "amount 5"
    assert (fields.schema_name, fields.table_name, fields.datatype_name) == ("s", "t", "d")
    assert fields.context.split("\n") == [
        "PL/pgSQL function reject_amount(integer) line 2 at RAISE",
        'SQL statement "SELECT reject_amount(5)"',
        "PL/pgSQL function inline_code_block line 1 at PERFORM"]


def test_prepared_call_takes_parameters_and_commits(connection):
    connection.execute("CREATE TABLE notes (note text)")
    connection.execute("""
        CREATE PROCEDURE add_note(INOUT note text, OUT note_count bigint) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO notes VALUES (note); COMMIT; INSERT INTO notes VALUES (note); ROLLBACK;
        note := upper(note); note_count := count(*) FROM notes; END $$""")
    for number in range(1, 4):
        cursor = connection.execute("CALL add_note(%s, %s)", [f"note {number}", None],
                                    prepare=True, binary=True)
        assert [column.name for column in cursor.description] == ["note", "note_count"]
        assert cursor.fetchall() == [(f"NOTE {number}", number)]


def test_prepared_statement_does_not_keep_the_privileges_of_a_definer(single_node_group, connection):
    connection.execute(
        "CREATE TABLE private_rows (id int); CREATE ROLE definer_caller LOGIN PASSWORD 'secret'; "
        "CREATE FUNCTION run_prepared() RETURNS void LANGUAGE plpgsql SECURITY DEFINER "
        "AS $$ BEGIN EXECUTE 'EXECUTE private_read'; END $$"
    )
    with single_node_group.connect(user="definer_caller", password="secret") as caller:
        caller.execute("PREPARE private_read AS SELECT * FROM private_rows")
        caller.execute("SELECT run_prepared()")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            caller.execute("EXECUTE private_read")


def test_concurrent_calls_keep_running_balances_and_triggers_run_once(group):
    client_count, transfer_count = 8, 50

    def run_transfers(seed):
        random = Random(seed)
        with group.connect() as connection:
            for _ in range(transfer_count):
                connection.execute("SELECT transfer(%s, %s, %s)",
                                   [*random.sample([1, 2, 3], 2), random.randint(1, 99)])

    with group.connect() as connection:
        connection.execute(LEDGER_SCHEMA)
    with concurrent.futures.ThreadPoolExecutor(client_count) as pool:
        list(pool.map(run_transfers, range(client_count)))
    group.wait_for_replicas()
    for node in group.nodes:
        with node.connect() as connection:
            assert query_value(connection, """
                SELECT count(*) FROM (
                    SELECT *, sum(amount) OVER (PARTITION BY account_id ORDER BY version) FROM postings) p
                WHERE sum = balance_after""") == 2 * client_count * transfer_count
            assert query_value(connection, """
                SELECT count(*) FROM accounts JOIN postings USING (version)
                WHERE account_id = id AND balance = balance_after""") == 3
            connection.execute("DO $$ BEGIN ASSERT (SELECT sum(balance) FROM accounts) = 0; END $$")
            if not node.is_primary():
                with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                    connection.execute("SELECT transfer(1, 2, 3)")
