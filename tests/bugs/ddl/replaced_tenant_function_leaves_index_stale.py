"""A replacement with the writers' search_path neither rebuilds a tenant's index correctly nor fails.

Trigger: a provisioning session without the tenant's schema in its path creates an empty table or partition,
and tenant.add_offset hides public.add_offset for the writers. Cause: LockIndexCallees records the path of
that session. RebuildStaleIndex (src/sql/ddl/stale_indexes.cc) ignores has_ambiguous_call if that path does
not select the replaced function, even for a function in the table's schema. AppendIndexIfStale does not set
it if the session lacks any schema of that path.
--control provisions with the writers' path. Release 0.2.0 passes without it.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

WRITER_PATH = "tenant, public"
CREATE_PARTITION = "CREATE TABLE tenant.all_entries PARTITION OF tenant.entries DEFAULT"
REPLACE_CALLEE = format_function("tenant.add_offset(int)", "$1 + 2000")
# Each value has the table, the provisioning path and statement, and the migration.
CASES = {
    "LIKE": ("accounts", "public", "CREATE TABLE tenant.accounts (LIKE tenant.entries INCLUDING ALL)",
             REPLACE_CALLEE),
    "new partition of a restored table": ("entries", "public", CREATE_PARTITION, REPLACE_CALLEE),
    "unrelated schema in the provisioning path": (
        "entries", "jobs, public", CREATE_PARTITION,
        format_function("public.make_code(int)", "add_offset($1) + 0")),
}
failures = []
with TallyServer(24640) as server:
    for name, (table, path, statement, migration) in CASES.items():
        session = Session(server.dsn)
        execute_checked(session, f"""
            DROP SCHEMA IF EXISTS public, tenant, jobs CASCADE;
            CREATE SCHEMA public; CREATE SCHEMA tenant; CREATE SCHEMA jobs;
            {format_function("public.add_offset(int)", "$1")}
            {format_function("tenant.add_offset(int)", "$1 + 1000")}
            {format_function("public.make_code(int)", "add_offset($1)")}
            CREATE TABLE tenant.entries (id int, period int DEFAULT 1) PARTITION BY LIST (period);
            SET search_path = '';  -- As in the output of pg_dump.
            CREATE UNIQUE INDEX ON tenant.entries (public.make_code(id), period);
            SET search_path = {WRITER_PATH if IS_CONTROL else path}; {statement};
            SET search_path = {WRITER_PATH}; INSERT INTO {table} VALUES (1)""")
        result = session.execute(migration)
        assert result.sqlstate in ("", "55000"), f"migration={migration!r} result={result}"
        if (result := session.execute(f"INSERT INTO {table} VALUES (1)")).sqlstate != "23505":
            failures.append(f"{name}: expected=23505 actual={result}")
report_failures(failures)
