"""Generated DDL on the callees, types, views and schemas that the function of a unique index uses.

After each transaction, lookups with every search path must agree with a table scan, and no writer may insert
a duplicate. No transaction may stop the writers while the index's own path can evaluate the function.
"""

import collections
import random

import psycopg
import pytest

SCHEMAS = ["first", "second", "third"]
INDEX_PATH = "first, second, third, ledger"
SEARCH_PATHS = [INDEX_PATH, "third, second, first, ledger", "second, ledger", "ledger"]
TRANSACTION_COUNT = 60
# Each expression is injective in $1, except the last one, whose rebuild must fail.
CALLEE_EXPRESSIONS = ["$1::int + {number}", "$1::int + {number} + get_offset()",
                      "$1::int + (SELECT amount FROM offsets)",
                      "(($1 / 3.0)::amount * 1000)::int", "$1::int + length(enum_first(NULL::state)::text)",
                      "$1::int + {schema}.get_offset()", "$1::int / 2"]
CALLER_DEFINITIONS = [
    "LANGUAGE sql AS 'SELECT add_offset($1)'",
    "LANGUAGE plpgsql AS 'BEGIN RETURN add_offset($1) + 1; END'",
    "LANGUAGE plpgsql AS 'DECLARE fee amount := 1 / 3.0; BEGIN RETURN add_offset($1) + 1000 * fee; END'",
    "LANGUAGE plpgsql AS 'BEGIN RETURN add_offset($1); EXCEPTION WHEN others THEN RETURN -$1; END'",
    "LANGUAGE plpgsql SET search_path = second, first AS 'BEGIN RETURN add_offset($1); END'",
    "LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN add_offset($1); END'",
    """LANGUAGE plpgsql AS $$DECLARE code int;
        BEGIN EXECUTE 'SELECT add_' || 'offset($1)' INTO code USING $1; RETURN code; END$$"""]
FUNCTION = "CREATE OR REPLACE FUNCTION {} RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
CALLER = "CREATE OR REPLACE FUNCTION ledger.make_code(int) RETURNS int IMMUTABLE "


def generate_statement(generator):
    schema, other_schema = generator.sample(SCHEMAS, 2)
    number = generator.randrange(1, 500)
    callee = f"{schema}.add_offset({generator.choice(['int', 'bigint'])})"
    expression = generator.choice(CALLEE_EXPRESSIONS).format(number=number, schema=other_schema)
    definition = FUNCTION.format(callee, expression)
    return generator.choice([
        definition, definition, f"DROP FUNCTION IF EXISTS {callee}",
        f"DROP FUNCTION IF EXISTS {callee}; {definition}",
        CALLER + generator.choice(CALLER_DEFINITIONS),
        FUNCTION.format(f"{schema}.get_offset()", number),
        f"ALTER FUNCTION {callee} RENAME TO add_offset_{number}",
        f"ALTER FUNCTION {callee} SET SCHEMA {other_schema}",
        f"ALTER FUNCTION {callee} OWNER TO {generator.choice(['maintainer', 'ledger_owner'])}",
        f"CREATE OR REPLACE VIEW {schema}.offsets AS SELECT {number} + {other_schema}.get_offset() AS amount",
        f"DROP DOMAIN IF EXISTS {schema}.amount",
        f"DROP DOMAIN IF EXISTS {schema}.amount;"
        f"CREATE DOMAIN {schema}.amount AS numeric(12, {1 + number % 3})",
        f"ALTER TYPE {schema}.state RENAME VALUE 'new' TO 'renamed'",
        f"ALTER TYPE {schema}.state ADD VALUE 'label_{number}' BEFORE 'new'",
        f"DROP TYPE {schema}.state; CREATE TYPE {schema}.state AS ENUM ('new')",
        f"""ALTER SCHEMA {schema} RENAME TO renamed; ALTER SCHEMA {other_schema} RENAME TO {schema};
            ALTER SCHEMA renamed RENAME TO {other_schema}""",
        f"REVOKE USAGE ON SCHEMA {schema} FROM ledger_owner",
        f"GRANT USAGE ON SCHEMA {', '.join(SCHEMAS)} TO ledger_owner",
        f"ALTER TABLE ledger.accounts ADD token_{number} float8 DEFAULT random()"])


def create_schemas(session, generator, is_partitioned, has_several_owners):
    session.execute(f"""DROP SCHEMA IF EXISTS ledger, {", ".join(SCHEMAS)} CASCADE;
        DROP ROLE IF EXISTS ledger_owner, maintainer, writer;
        CREATE ROLE ledger_owner; CREATE ROLE maintainer; CREATE ROLE writer; CREATE SCHEMA ledger""")
    for index, schema in enumerate(SCHEMAS):
        session.execute(f"""CREATE SCHEMA {schema}; SET search_path = {schema};
            GRANT USAGE ON SCHEMA {schema}, ledger TO ledger_owner, writer;
            {FUNCTION.format("get_offset()", index)}; {FUNCTION.format("add_offset(int)", f"$1 + {index}")};
            CREATE VIEW offsets AS SELECT get_offset() AS amount; GRANT SELECT ON offsets TO PUBLIC;
            CREATE DOMAIN amount AS numeric(12, {index + 1}); CREATE TYPE state AS ENUM ('new')""")
    partitioning = """PARTITION BY LIST (region);
        CREATE TABLE ledger.even_accounts PARTITION OF accounts FOR VALUES IN (0);
        CREATE TABLE ledger.odd_accounts PARTITION OF accounts DEFAULT"""
    # The overload that the index calls has the owner of the caller, and the others do not.
    ownership = f"""{FUNCTION.format("first.add_offset(int)", "$1 + get_offset()")};
        GRANT USAGE ON SCHEMA {INDEX_PATH} TO maintainer;
        ALTER FUNCTION first.add_offset OWNER TO maintainer; ALTER FUNCTION make_code OWNER TO maintainer"""
    session.execute(f"""SET search_path = {INDEX_PATH}; {CALLER + generator.choice(CALLER_DEFINITIONS)};
        {ownership if has_several_owners else ""};
        CREATE TABLE ledger.accounts (id int, region int) {partitioning if is_partitioned else ""};
        INSERT INTO accounts SELECT id, id % 2 FROM generate_series(1, 12) id;
        CREATE UNIQUE INDEX codes ON accounts (make_code(id), region); GRANT ALL ON accounts TO writer""")
    if has_several_owners:  # Any other DDL would first compute the binding again.
        session.execute(FUNCTION.format("first.get_offset()", 500))
    for table in ["accounts", "even_accounts", "odd_accounts"] if is_partitioned else ["accounts"]:
        session.execute(f"ALTER TABLE {table} OWNER TO ledger_owner")


def execute_statement(session, statement):
    """Returns the SQLSTATE, which is empty after success, and the rows."""
    try:
        cursor = session.execute(statement)
    except psycopg.DatabaseError as error:
        assert error.sqlstate and not error.sqlstate.startswith("XX"), f"{statement=} {error=}"
        return error.sqlstate, []
    return "", cursor.fetchall() if cursor.description else []


def check_lookups(session, counts):
    """Returns whether the search path of `session` can evaluate the function."""
    sqlstate, rows = execute_statement(session, "SELECT id, make_code(id) FROM accounts")
    for _, code in rows[::3]:
        query = f"SELECT id FROM accounts WHERE make_code(id) = {code}"
        expected_rows = [(account_id,) for account_id, other_code in rows if other_code == code]
        assert sorted(session.execute(query).fetchall()) == sorted(expected_rows)
        counts["index scans"] += "Index Scan" in str(session.execute(f"EXPLAIN {query}").fetchall())
    return not sqlstate


def list_accepted_sqlstates(owner, counts, was_writable):
    """Returns the valid results of inserting a duplicate. `owner` has the role and the path of the index."""
    function_errors = {"42883", "42704", "42P01", "42501"}
    earlier_scan_count = counts["index scans"]
    is_function_valid = check_lookups(owner, counts)
    if counts["index scans"] > earlier_scan_count:
        return {"23505"}
    # The index ignores a function of another role, although a query can call it.
    if owner.execute("SELECT FROM pg_proc WHERE proowner = 'maintainer'::regrole").rowcount > 0:
        return {"23505"} if is_function_valid and was_writable else {"23505", *function_errors}
    assert not is_function_valid, "a query with the path of the index must read it"
    return function_errors


def check_writes(session, account_id, accepted_sqlstates):
    """Returns the result of inserting a duplicate."""
    insertion = f"INSERT INTO accounts (id, region) VALUES ({account_id}, {account_id % 2})"
    sqlstate, _ = execute_statement(session, insertion)
    assert sqlstate in accepted_sqlstates
    if sqlstate == "23505":
        session.execute(f"DELETE FROM accounts WHERE id = {account_id}; {insertion}")
    return sqlstate


@pytest.mark.parametrize("seed", range(16))
def test_index_agrees_with_table_after_generated_ddl(single_node_group, seed):
    generator = random.Random(seed)
    counts = collections.Counter()
    with single_node_group.connect() as migrator, single_node_group.connect() as client:
        create_schemas(migrator, generator, is_partitioned=seed % 2 == 1, has_several_owners=seed % 16 >= 8)
        sqlstates = {"23505"}
        for _ in range(TRANSACTION_COUNT):
            statements = [generate_statement(generator) for _ in range(generator.choice([1, 1, 2, 3]))]
            migration = f"SET search_path = {generator.choice(SEARCH_PATHS)}; {'; '.join(statements)}"
            sqlstate, _ = execute_statement(migrator, migration)
            print(f"{migration}; -- {sqlstate=}")
            counts["commits"] += not sqlstate
            client.execute(f"SET ROLE ledger_owner; SET search_path = {INDEX_PATH}")
            sqlstates = list_accepted_sqlstates(client, counts, was_writable=sqlstates == {"23505"})
            for search_path in SEARCH_PATHS:
                client.execute(f"SET ROLE writer; SET search_path = {search_path}")
                # Every later writer must get the result of the first.
                sqlstates = {check_writes(client, generator.randrange(1, 13), sqlstates)}
                check_lookups(client, counts)
    assert counts["commits"] >= TRANSACTION_COUNT // 3 and counts["index scans"] > 0, counts
