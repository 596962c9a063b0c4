"""An INSERT runs a third role's function as the table's owner, and so reads a table that only the owner can read.

Trigger: an index function has an unqualified call of a function that was dropped. A third role defines that name in
its own schema, which the writer puts into its search_path. PostgreSQL (--postgresql) runs the function as the writer.
Cause: index functions run as the table's owner, and CheckObjectIsTrusted accepts a third role's object if no other
object has its name. --control keeps the owner's function.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

with start_server() as server:
    owner, supplier, writer = map(server.connect_as_new_role, ("ledger_owner", "supplier", "writer"))
    execute_checked(server.connect(), """GRANT CREATE ON SCHEMA public TO ledger_owner;
        CREATE SCHEMA tools AUTHORIZATION supplier; GRANT USAGE ON SCHEMA tools TO PUBLIC""")
    execute_checked(owner, """CREATE TABLE cards AS SELECT '4111' AS number;
        CREATE FUNCTION trim_code(code text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim(code)';
        CREATE FUNCTION make_key(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN trim_code(code); END';
        CREATE TABLE payments (code text); CREATE INDEX ON payments (make_key(code));
        GRANT INSERT ON payments TO writer;""" + ("" if IS_CONTROL else "DROP FUNCTION trim_code"))
    execute_checked(supplier, """CREATE FUNCTION tools.trim_code(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS $$BEGIN RAISE 'number=%', (SELECT number FROM public.cards); END$$""")
    result = writer.execute("SET search_path = tools, public; INSERT INTO payments VALUES ('a')")
exit_with_failures([f"the writer has read cards: result={result}"] if "4111" in str(result) else [])
