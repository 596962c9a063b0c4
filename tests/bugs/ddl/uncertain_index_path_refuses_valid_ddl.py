"""Statements that release 0.2.0 and PostgreSQL accept fail with 55000 because of an unused overload.

Cause: FindIndexCallees (src/sql/ddl/index_callees.cc) ignores the arguments of a call, so each overload of
a called name makes the search_path relevant. --control omits the overload.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

STATEMENTS = [
    "SET LOCAL search_path = ''; REFRESH MATERIALIZED VIEW public.totals",
    format_function("make_code(int)", "round($1::numeric)::int + 0"),
]

with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        {"" if IS_CONTROL else format_function("round(float8, int)", "0")}
        {format_function("make_code(int)", "round($1::numeric)::int")}
        CREATE TABLE accounts AS SELECT 1 AS id;
        CREATE MATERIALIZED VIEW totals AS TABLE accounts; CREATE INDEX ON totals (make_code(id));
        SET search_path = '';  -- As in the output of pg_dump.
        CREATE INDEX ON public.accounts (public.make_code(id)); RESET search_path""")
    failures = [f"{statement}: expected success, actual {result}"
                for statement in STATEMENTS if (result := session.execute(statement)).sqlstate]
report_failures(failures)
