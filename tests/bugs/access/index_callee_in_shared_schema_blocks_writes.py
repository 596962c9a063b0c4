"""Every write fails with 42501 if an index function uses another role's object outside the table's own schema.

The object existed when the owner built the index, and its name is unique. A partition in another schema loses even
the schema of its partitioned table. Cause: IsTrustedObject accepts only NameTrust::index_schema_ids.
--control qualifies the names. PostgreSQL (--postgresql) and release 0.2.0 pass.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

PLAIN_TABLE = "CREATE TABLE bank.payments (code int)"
# Each case has the schema of the callee, the table's definition, and DDL that follows the index build.
CASES = {
    "callee in public": ("public", PLAIN_TABLE, "SELECT 1"),
    "partition in another schema": ("bank", f"""{PLAIN_TABLE} PARTITION BY LIST (code);
        CREATE TABLE archive.old_payments PARTITION OF bank.payments DEFAULT""", "SELECT 1"),
    "table moved": ("bank", PLAIN_TABLE, "ALTER TABLE bank.payments SET SCHEMA archive")}

failures = []
with start_server() as server:
    administrator = server.connect()
    owner, maintainer, writer = map(server.connect_as_new_role, ("ledger", "maintainer", "writer"))
    for session in (owner, writer):
        execute_checked(session, "SET search_path = bank, archive, library, public")
    for name, (callee_schema, table_definition, later_statement) in CASES.items():
        execute_checked(administrator, """CREATE SCHEMA bank; CREATE SCHEMA archive; CREATE SCHEMA library;
            GRANT USAGE ON SCHEMA bank, archive, library TO PUBLIC;
            GRANT CREATE ON SCHEMA bank, archive, library, public TO ledger, maintainer""")
        execute_checked(maintainer, f"CREATE FUNCTION {callee_schema}.trim_code(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'")
        execute_checked(owner, f"""CREATE FUNCTION library.make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN {callee_schema + "." if IS_CONTROL else ""}trim_code($1); END';
            {table_definition}; INSERT INTO payments VALUES (1); CREATE INDEX ON payments (make_key(code));
            GRANT ALL ON payments TO writer; {later_statement}""")
        for statement in ("INSERT INTO payments VALUES (2)", "UPDATE payments SET code = 3", "DELETE FROM payments"):
            if (result := writer.execute(statement)).sqlstate:
                failures.append(f"{name}: {statement}: expected=success actual={result}")
        execute_checked(administrator, "DROP SCHEMA bank, archive, library CASCADE; DROP FUNCTION IF EXISTS public.trim_code")
exit_with_failures(failures)
