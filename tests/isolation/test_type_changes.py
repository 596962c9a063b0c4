"""A value that outlives DDL on its composite type or enum is converted or refused, and never misread."""

import concurrent.futures

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until

SCHEMA = """
CREATE TYPE side AS ENUM ('debit', 'credit'); CREATE TYPE pair AS (note text, amount int);
CREATE TABLE accounts (id int, legacy_code int, balance numeric(9, 0), credit_limit int);
INSERT INTO accounts VALUES (1, 7, 100, 5000), (2, 7, 200, 5000); CREATE TABLE results (result text);
"""
# The statement under test stops here, without a lock on `accounts`, until the change has committed.
WAIT = "PERFORM pg_advisory_xact_lock(1);"
REPLACE_COLUMN = "ALTER TABLE accounts DROP legacy_code, ADD fee int DEFAULT 3"
REPLACE_LAST_COLUMN = "ALTER TABLE accounts DROP credit_limit, ADD fee int DEFAULT 3"
ADD_COLUMN = "ALTER TABLE accounts ADD fee int DEFAULT 3"
SWAP_LABELS = ("ALTER TYPE side RENAME VALUE 'debit' TO 'other';"
               "ALTER TYPE side RENAME VALUE 'credit' TO 'debit';"
               "ALTER TYPE side RENAME VALUE 'other' TO 'credit'")


def define_function(signature, body, declarations="account accounts;"):
    return f"CREATE FUNCTION {signature} LANGUAGE plpgsql AS $$ DECLARE {declarations} BEGIN {body} END $$;"


# By name: the definitions, the change, the statement that waits for it, and its values or SQLSTATE.
CASES = {
    "select_into": (
        define_function("f() RETURNS text", f"{WAIT} SELECT * INTO account FROM accounts; RETURN account;"),
        REPLACE_COLUMN, "SELECT f()", ["(1,100,5000,3)"]),
    "assigned_call": (
        define_function("g() RETURNS accounts", "SELECT * INTO account FROM accounts; RETURN account;")
        + define_function("f() RETURNS text", "account := g(); RETURN account.balance;"),
        REPLACE_COLUMN, "SELECT f()", ["100"]),
    "array_variable": (
        define_function("f() RETURNS text", f"{WAIT} page := array_agg(accounts) FROM accounts;"
                        "RETURN page[2].balance;", "page accounts[];"),
        REPLACE_COLUMN, "SELECT f()", ["200"]),
    "field_assignment": (
        define_function("f() RETURNS text", f"{WAIT} PERFORM FROM accounts;"
                        "account.balance := 1.49; RETURN account.balance;"),
        "ALTER TABLE accounts ALTER balance TYPE numeric(11, 2)", "SELECT f()", ["1.49"]),
    "earlier_record": (
        define_function("f() RETURNS text", f"OPEN rows FOR SELECT (NULL::accounts).id, 7, 100, 5000; {WAIT}"
                        "FETCH rows INTO account; RETURN account.balance;",
                        "account accounts; rows refcursor;"),
        REPLACE_COLUMN, "SELECT f()", "0A000"),
    "held_loop": (
        f"""CREATE PROCEDURE p(INOUT total text) LANGUAGE plpgsql AS $$ DECLARE account accounts; BEGIN
            FOR account IN TABLE accounts LOOP total := total || account.balance; COMMIT; {WAIT} END LOOP;
            END $$""",
        REPLACE_COLUMN, "CALL p('')", ["100200"]),
    "return_query": (
        define_function("f() RETURNS SETOF accounts", f"{WAIT} RETURN QUERY TABLE accounts;"),
        REPLACE_LAST_COLUMN, "SELECT credit_limit::text FROM f()", "0A000"),
    "return_nested_row": (
        define_function("f() RETURNS TABLE (a accounts, b int)",
                        f"{WAIT} RETURN QUERY SELECT accounts, 1 FROM accounts;"),
        ADD_COLUMN, "SELECT a::text FROM f()", "0A000"),
    "return_shifted_nested_row": (
        define_function("f() RETURNS TABLE (a accounts, b int)",
                        f"{WAIT} RETURN QUERY SELECT accounts, 1 FROM accounts;"),
        REPLACE_COLUMN, "SELECT a::text FROM f()", "0A000"),
    "return_extended_variable": (
        define_function("f() RETURNS accounts",
                        f"{WAIT} SELECT * INTO account FROM accounts; RETURN account;"),
        ADD_COLUMN, "SELECT balance::text FROM f()", "0A000"),
    "extended_output_parameter": (
        define_function("f(INOUT a accounts, OUT b int)", f"{WAIT} SELECT * INTO a FROM accounts;"),
        ADD_COLUMN, "SELECT (a).balance::text FROM f(NULL)", "0A000"),
    "select_list_beside_rename": (
        define_function("f() RETURNS text", f"{WAIT} SELECT id, 0, balance, 0 INTO account FROM accounts;"
                        "account.balance := account.balance + 1; RETURN account.balance;"),
        "ALTER TABLE accounts RENAME legacy_code TO code", "SELECT f()", ["101"]),
    "select_list_omits_added_column": (
        define_function("f() RETURNS text", f"{WAIT} SELECT 3, 0, balance, 0 INTO account FROM accounts;"
                        "INSERT INTO accounts VALUES (account.*); RETURN fee FROM accounts WHERE id = 3;"),
        ADD_COLUMN, "SELECT f()", ["3"]),
    "element_keeps_added_column": (
        define_function("f() RETURNS text", f"{WAIT} SELECT * INTO account FROM accounts;"
                        "page[1] := account; RETURN page[1];", "account accounts; page accounts[];"),
        ADD_COLUMN, "SELECT f()", ["(1,7,100,5000,3)"]),
    "earlier_row_as_argument": (
        define_function("g(a accounts) RETURNS text", "RETURN a;")
        + define_function("f() RETURNS text", f"account := (1, 2, 3, 4); {WAIT} PERFORM FROM accounts;"
                          "RETURN g(account);"),
        "ALTER TABLE accounts ADD note text", "SELECT f()", ["(1,2,3,4,)"]),
    "argument_omits_added_column": (
        define_function("f(a accounts) RETURNS text", f"{WAIT} INSERT INTO accounts VALUES (a.*);"
                        "RETURN fee FROM accounts WHERE id = a.id;"),
        ADD_COLUMN, "SELECT f((id, 0, 0, 0)) FROM generate_series(3, 4) id", ["3", "3"]),
    "parameter_without_nullable_column": (
        "PREPARE s(accounts) AS INSERT INTO accounts SELECT ($1).* RETURNING accounts::text",
        "ALTER TABLE accounts ADD note text", "EXECUTE s('(3,7,0,0)')", ["(3,7,0,0,)"]),
    "return_variable": (
        define_function("f() RETURNS accounts",
                        f"{WAIT} SELECT * INTO account FROM accounts; RETURN account;", "account record;"),
        REPLACE_LAST_COLUMN, "SELECT credit_limit::text FROM f()", "0A000"),
    "output_parameter": (
        define_function("f(OUT a accounts, OUT b int)", f"{WAIT} SELECT * INTO a FROM accounts;"),
        REPLACE_COLUMN, "SELECT (a).balance::text FROM f()", "0A000"),
    "sql_function": (
        "CREATE FUNCTION f() RETURNS accounts LANGUAGE sql"
        " AS 'SELECT pg_advisory_xact_lock(1); TABLE accounts'",
        REPLACE_COLUMN, "SELECT balance::text FROM f()", "0A000"),
    "enum_result": (
        define_function("f() RETURNS side", f"{WAIT} RETURN enum_first(NULL::side);"),
        SWAP_LABELS, "SELECT (f() = enum_first(NULL::side))::text", ["true"]),
    "call_after_label_rename": (
        define_function("f(s side) RETURNS text", "RETURN s = enum_first(s);"),
        SWAP_LABELS, "SELECT f('debit')", ["false"]),
    "call_after_dropped_attribute": (
        define_function("f(INOUT p pair)", "p.amount := 1;"),
        "ALTER TYPE pair DROP ATTRIBUTE note", "SELECT f(NULL)::text", ["(1)"]),
    "call_after_added_attribute": (
        define_function("f(INOUT p pair)", "p.amount := 1;"),
        "ALTER TYPE pair ADD ATTRIBUTE fee int", "SELECT f(NULL)::text", ["(,1,)"]),
    "call_after_renamed_attribute": (
        define_function("f(INOUT p pair)", "p.total := 1;"),
        "ALTER TYPE pair RENAME ATTRIBUTE amount TO total", "SELECT f(NULL)::text", ["(,1)"]),
    "enum_array_parameter": (
        "PREPARE s(side[]) AS INSERT INTO results VALUES ($1) RETURNING result",
        f"LOCK results; {SWAP_LABELS}", "EXECUTE s('{debit}')", ["{credit}"]),
    "composite_parameter": (
        "PREPARE s(pair) AS INSERT INTO results VALUES (to_json($1)) RETURNING result",
        "LOCK results; ALTER TYPE pair DROP ATTRIBUTE note", "EXECUTE s('(x,1)')", "0A000"),
    "parameter_without_added_column": (
        "PREPARE s(accounts[]) AS INSERT INTO accounts SELECT * FROM unnest($1) RETURNING id",
        ADD_COLUMN, """EXECUTE s('{"(3,7,0,0)"}')""", "0A000"),
    "replaced_default": (
        "CREATE FUNCTION f(side) RETURNS int LANGUAGE sql AS 'SELECT 1'",
        f"ALTER FUNCTION f COST 5; {SWAP_LABELS}",
        "CREATE OR REPLACE FUNCTION f(side DEFAULT 'debit') RETURNS int LANGUAGE sql AS 'SELECT 1'", "40001"),
}


def fetch_outcome(connection, statement):
    try:
        cursor = connection.execute(statement)
        return [row[0] for row in cursor] if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("name", CASES)
def test_statement_beside_type_change(single_node_group, name):
    definitions, change, statement, expected = CASES[name]
    changes_during_call = "pg_advisory_xact_lock" in definitions
    with (concurrent.futures.ThreadPoolExecutor() as executor, single_node_group.connect() as caller,
          single_node_group.connect() as migration):
        caller.execute(f"CREATE SCHEMA {name}; SET search_path = {name}; {SCHEMA} {definitions}")
        migration.execute(f"SET search_path = {name}; BEGIN; SELECT pg_advisory_xact_lock(1)")
        if not changes_during_call:
            migration.execute(change)
        outcome = executor.submit(fetch_outcome, caller, statement)
        wait_until(lambda: outcome.done()
                   or query_value(migration, "SELECT bool_or(NOT granted) FROM pg_locks"),
                   "the statement waits")
        assert not outcome.done(), outcome.result()
        if changes_during_call:
            migration.execute(change)
        migration.execute("COMMIT")
        assert outcome.result() == expected


@pytest.mark.parametrize("type_name, literal", [("side", "debit"), ("pair", "(x,1)")])
def test_call_does_not_wait_for_type_replacement(single_node_group, type_name, literal):
    schema = f"replaced_{type_name}"
    with single_node_group.connect() as caller, single_node_group.connect() as migration:
        caller.execute(f"CREATE SCHEMA {schema}; CREATE SCHEMA old_{schema}; SET search_path = {schema};"
                       + SCHEMA + define_function(f"f({type_name}) RETURNS text", "RETURN $1;"))
        caller.execute("SET lock_timeout = '5s'")
        migration.execute(f"SET search_path = {schema}, old_{schema}; BEGIN")
        for change in (f"ALTER TYPE {type_name} RENAME TO old_type",
                       f"ALTER TYPE old_type SET SCHEMA old_{schema}", "DROP TYPE old_type CASCADE"):
            migration.execute(change)
            assert fetch_outcome(caller, f"SELECT f('{literal}')") == [literal], change
        migration.execute("COMMIT")
        assert fetch_outcome(caller, f"SELECT f('{literal}')") == "42883"


def test_replica_refuses_result_of_changed_type(start_group):
    group = start_group(2)
    with concurrent.futures.ThreadPoolExecutor() as executor, group.connect() as migration:
        migration.execute(SCHEMA + define_function(
            "f() RETURNS SETOF accounts",
            "WHILE NOT EXISTS (TABLE results) LOOP RAISE NOTICE 'waiting'; PERFORM pg_sleep(0.01); END LOOP;"
            "RETURN QUERY TABLE accounts;"))
        group.wait_for_replicas()
        with group.get_replicas()[0].connect() as caller:
            notices = []
            caller.add_notice_handler(notices.append)
            outcome = executor.submit(fetch_outcome, caller, "SELECT credit_limit::text FROM f()")
            wait_until(lambda: notices, "the call has begun")
            migration.execute(f"{REPLACE_LAST_COLUMN}; INSERT INTO results VALUES ('changed')")
            assert outcome.result() == "0A000"
