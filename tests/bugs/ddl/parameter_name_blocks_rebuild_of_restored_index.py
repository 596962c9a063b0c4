"""A parameter or a word in a comment makes function DDL fail with 55000, or leaves a table unwritable.

Trigger: the index comes from a restore or from release 0.2.0, and two schemas have a table of that name, as
public.account and audit.account. The bodies use no relation or type, and their only call is qualified.
Cause: InferSchemaOfTypeOrRelation (src/sql/ddl/index_callees.cc) receives every word of a body. After DROP
and CREATE, AppendIndexIfStale skips the ambiguous index without a notice.
--control gives the audit table another name. Release 0.2.0 passes without it.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CALLEE = "FUNCTION normalize_name(account text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT {}'"
STATEMENTS = [
    "CREATE OR REPLACE " + CALLEE.format("lower(trim(account))"),
    "CREATE OR REPLACE " + CALLEE.format("lower($1) -- Normalizes an account name."),
    "DROP FUNCTION normalize_name; CREATE " + CALLEE.format("lower(account)"),
    "INSERT INTO account VALUES ('b')",
]

with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE account (name text); INSERT INTO account VALUES ('a');
        CREATE SCHEMA audit; CREATE TABLE audit.{"history" if IS_CONTROL else "account"} (name text);
        CREATE {CALLEE.format("lower(account)")};
        CREATE FUNCTION make_key(text) RETURNS text IMMUTABLE LANGUAGE sql
            AS 'SELECT public.normalize_name($1)';
        SET search_path = '';  -- As in the output of pg_dump.
        CREATE UNIQUE INDEX ON public.account (public.make_key(name)); RESET search_path""")
    failures = [f"{statement}: expected success, actual {result}"
                for statement in STATEMENTS if (result := session.execute(statement)).sqlstate]
report_failures(failures)
