"""A role without privileges on a table rebuilds its function index, and so blocks its writers.

Trigger: the role replaces its own function, which has the name of an unqualified callee of the index function.
Cause: a callee without a fixed search_path is matched by name in every schema. --control uses another name.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

with start_server() as server:
    owner, supplier = map(server.connect_as_new_role, ("ledger_owner", "supplier"))
    execute_checked(server.connect(), """GRANT CREATE ON SCHEMA public TO ledger_owner;
        CREATE SCHEMA tools AUTHORIZATION supplier; GRANT USAGE ON SCHEMA tools TO PUBLIC""")
    execute_checked(owner, """
        CREATE FUNCTION trim_code(code text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim(code)';
        CREATE FUNCTION make_key(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN trim_code(code); END';
        CREATE TABLE payments (code text); CREATE INDEX ON payments (make_key(code))""")
    definition = f"FUNCTION tools.{'fold_code' if IS_CONTROL else 'trim_code'}(code text) RETURNS text IMMUTABLE LANGUAGE sql AS"
    execute_checked(supplier, f"SET search_path = tools, public; CREATE {definition} 'SELECT lower(code)'")
    execute_checked(supplier, f"BEGIN; CREATE OR REPLACE {definition} 'SELECT upper(code)'")
    result = owner.execute("SET lock_timeout = '1s'; INSERT INTO payments VALUES ('a')")
exit_with_failures([f"the owner's INSERT has waited: result={result}"] if "55P03" in str(result) else [])
