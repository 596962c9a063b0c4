"""A rewrite or ATTACH PARTITION builds an index with other functions than those that computed the stored entries.

Cause: the build used the search_path of its session without a check. The same statement must succeed with the writers' path.
"""
from function_definitions import format_function
from schema_support import execute_checked, report_failures
from servers import Session, TallyServer

FUNCTIONS_BY_CASE = {
    "overload": format_function("library.add_offset(int)", "$1") + format_function("public.add_offset(bigint)", "$1::int + 100")
    + format_function("public.make_code(int)", "add_offset($1)"),
    "built-in function": format_function("library.round(int)", "$1 - 100")
    + format_function("public.make_code(int)", "round($1)::int + 100"),
    "exception handler": format_function("library.add_offset(int)", "$1") + """
        CREATE FUNCTION public.make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
            'BEGIN RETURN add_offset($1); EXCEPTION WHEN others THEN RETURN NULL; END';"""}
INDEXES = ["(make_code(id), id)", "(id) WHERE make_code(id) < 50"]
MIGRATIONS = ["ALTER TABLE accounts ATTACH PARTITION imported DEFAULT", "ALTER TABLE active ADD PRIMARY KEY (balance)"]

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    for name, functions in FUNCTIONS_BY_CASE.items():
        for index in INDEXES:
            for migration in MIGRATIONS:
                execute_checked(session, f"""
                    DROP SCHEMA IF EXISTS public, library CASCADE; CREATE SCHEMA public; CREATE SCHEMA library;
                    SET search_path = public, library; {functions}
                    CREATE TABLE accounts (id int, balance int) PARTITION BY RANGE (id);
                    CREATE TABLE unused PARTITION OF accounts FOR VALUES FROM (-9) TO (0);
                    CREATE TABLE active PARTITION OF accounts FOR VALUES FROM (0) TO (9);
                    CREATE UNIQUE INDEX ON accounts {index}; INSERT INTO accounts VALUES (1, 1), (2, 2);
                    CREATE TABLE imported AS SELECT 10 AS id, 0 AS balance""")
                if sqlstate := session.execute("SET LOCAL search_path = public;" + migration).sqlstate:
                    assert sqlstate == "55000", f"migration={migration!r} sqlstate={sqlstate}"
                    execute_checked(session, "UPDATE accounts SET id = 3 WHERE id = 2;" + migration)
                result = session.execute("INSERT INTO accounts SELECT max(id), 9 FROM accounts")
                if result.sqlstate != "23505":
                    failures.append(f"case={name!r} index={index!r} migration={migration!r}: expected=23505 actual={result}")
report_failures(failures)
