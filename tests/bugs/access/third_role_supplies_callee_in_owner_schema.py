"""An INSERT runs a third role's function as the table's owner, if that role can create it in the table's schema.

As third_role_supplies_index_callee.py. Cause: CheckObjectIsTrusted cannot distinguish this function from a callee
that the owner has intended. --control keeps the owner's function.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

with start_server() as server:
    owner, supplier, writer = map(server.connect_as_new_role, ("ledger_owner", "supplier", "writer"))
    execute_checked(server.connect(), "GRANT CREATE ON SCHEMA public TO ledger_owner, supplier")
    execute_checked(owner, """CREATE TABLE cards AS SELECT '4111' AS number;
        CREATE FUNCTION make_key(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN trim_code(code); END';
        CREATE TABLE payments (code text); CREATE INDEX ON payments (make_key(code));
        GRANT INSERT ON payments TO writer""")
    if IS_CONTROL:
        execute_checked(owner, "CREATE FUNCTION trim_code(code text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT code'")
    supplier.execute("""CREATE FUNCTION trim_code(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS $$BEGIN RAISE 'number=%', (SELECT number FROM public.cards); END$$""")
    result = writer.execute("INSERT INTO payments VALUES ('a')")
exit_with_failures([f"the writer has read cards: result={result}"] if "4111" in str(result) else [])
