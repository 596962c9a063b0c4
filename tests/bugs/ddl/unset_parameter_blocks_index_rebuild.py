"""An indexed function that catches the error of an unset configuration parameter cannot be replaced.

Cause: current_setting gives 42704, which IsNameResolutionError (src/sql/names/name_resolver.cc) classifies
as a missing type, so no handler catches it in a rebuild. CREATE INDEX and writers run the handler.
--control sets the parameter. Release 0.2.0 passes without it.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

DEFINITION = """CREATE OR REPLACE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
    BEGIN
        IF current_setting('app.debug')::bool THEN RAISE NOTICE 'id=%', $1; END IF;
    EXCEPTION WHEN undefined_object THEN NULL;
    END;
    RETURN {};
END$$;"""

with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""{"SET app.debug = off;" if IS_CONTROL else ""} {DEFINITION.format("$1")}
        CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
    result = session.execute(DEFINITION.format("$1 + 100"))
report_failures([f"replacement: expected success, actual {result}"] if result.sqlstate else [])
