"""A superuser gets 42501 for CREATE FUNCTION in the sequence DROP, CREATE, GRANT. Inserts then fail.

Trigger: an index's function calls it, and the table's owner gets access only from the later GRANT, as in the
output of "pg_dump --clean --schema", or if default privileges revoke EXECUTE from PUBLIC.
Cause: RebuildStaleIndex (src/sql/ddl/stale_indexes.cc) runs as the table's owner and does not defer on 42501.
--control grants access through default privileges. Release 0.2.0 passes without it.
"""
import subprocess

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import POSTGRESQL_BIN, Session, TallyServer

with TallyServer(24640) as server:
    session = Session(server.dsn)
    if IS_CONTROL:
        execute_checked(session, "ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO PUBLIC")
    execute_checked(session, """
        CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application;
        CREATE SCHEMA library; GRANT USAGE ON SCHEMA library TO application;
        CREATE FUNCTION library.parse_id(text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::int';
        SET ROLE application;
        CREATE FUNCTION make_key(text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT library.parse_id($1)';
        CREATE TABLE payments (reference text); CREATE UNIQUE INDEX ON payments (make_key(reference));
        INSERT INTO payments VALUES ('1')""")
    dump = subprocess.check_output([POSTGRESQL_BIN / "pg_dump", "--clean", "--schema=library", server.dsn])
    restore = subprocess.run([POSTGRESQL_BIN / "psql", "-Xq", server.dsn], input=dump, capture_output=True)
    failures = [f"restore: {line}" for line in restore.stderr.decode().splitlines() if "ERROR" in line]
    if (result := session.execute("INSERT INTO payments VALUES ('2')")).sqlstate:
        failures.append(f"INSERT: expected success, actual {result}")
report_failures(failures)
