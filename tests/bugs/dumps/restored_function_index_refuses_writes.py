"""An empty table refuses writes with 42883 after a restore, if its index calls a function in another role's schema.

Cause: a dump grants USAGE after it has created the indexes, so the binding had neither that schema nor the function's owner.
"""
import subprocess

from function_definitions import format_function
from function_index_support import ROLES
from schema_support import execute_checked, report_failures
from servers import POSTGRESQL_BIN, Session, TallyServer

CALLERS = {"qualified": "AS 'BEGIN RETURN library.add_fee($1); END'", "unqualified": "AS 'BEGIN RETURN add_fee($1); END'",
           "definer": "SECURITY DEFINER SET search_path = library AS 'BEGIN RETURN add_fee($1); END'"}

setup = f"""CREATE SCHEMA library AUTHORIZATION maintainer; GRANT USAGE ON SCHEMA library TO ledger;
    SET search_path = public, library; SET ROLE maintainer; {format_function("library.add_fee(int)", "$1")} SET ROLE ledger;"""
for name, definition in CALLERS.items():
    setup += f"""CREATE FUNCTION make_{name}_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql {definition};
        CREATE TABLE {name}_accounts (id int); CREATE UNIQUE INDEX ON {name}_accounts (make_{name}_code(id));"""

with TallyServer(24640) as source, TallyServer(24700) as destination:
    for server in (source, destination):
        execute_checked(Session(server.dsn), ROLES)
    execute_checked(Session(source.dsn), setup)
    dump = subprocess.run([POSTGRESQL_BIN / "pg_dump", "-Fc", source.dsn], capture_output=True, check=True).stdout
    subprocess.run([POSTGRESQL_BIN / "pg_restore", "-d", destination.dsn], input=dump, check=True)
    session = Session(destination.dsn)
    failures = []
    for name in CALLERS:
        insertion = f"SET search_path = public, library; INSERT INTO {name}_accounts VALUES (1)"
        if (sqlstates := [session.execute(insertion).sqlstate for _ in range(2)]) != ["", "23505"]:
            failures.append(f"{name=} {sqlstates=}")
report_failures(failures)
