"""An index keeps its entries after the replacement of a callee whose name the dynamic SQL of its function computes.

Reads return a wrong row, and the unique index accepts a duplicate. Cause: src/sql/ddl/stale_indexes.cc finds callees
by the names in a body. PostgreSQL never rebuilds. --control has the whole name in one literal.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

DEFINITION = "CREATE OR REPLACE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}';"
QUERY_EXPRESSION = "'SELECT public.get_offset()'" if IS_CONTROL else "'SELECT public.get_' || lower('OFFSET') || '()'"

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, DEFINITION.format(1) + f"""
        CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE code_offset int;
            BEGIN EXECUTE {QUERY_EXPRESSION} INTO code_offset; RETURN $1 + code_offset; END $$;
        CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id;
        CREATE UNIQUE INDEX ON accounts (make_code(id))""")
    execute_checked(session, DEFINITION.format(1001))
    if rows := execute_checked(session, "SELECT make_code(id) FROM accounts WHERE make_code(id) = 10"):
        failures.append(f"the condition code=10 selects {rows}")
    if (result := session.execute("INSERT INTO accounts VALUES (9)")).sqlstate != "23505":
        failures.append(f"duplicate key: expected=23505 actual={result}")
report_failures(failures)
