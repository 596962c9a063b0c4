# flags: long postgresql18
"""The tables of a split have two ordinary owners, and immediate and deferred DELETE triggers. The cleanup script fires them as those owners.

Promise: S27 (a role has only its granted privileges).
Cause: the script ran its deletes as the superuser, and called functions that any role with CREATE in search_path could overload.
--control drops the triggers, and adds no overload.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

SCHEMA = """GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE TABLE callers (name text, owner text); GRANT INSERT ON callers TO PUBLIC;
    SET ROLE application; CREATE FUNCTION record_caller() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        BEGIN PERFORM set_config('role', 'none', true); EXCEPTION WHEN insufficient_privilege THEN NULL; END;
        INSERT INTO callers VALUES (current_user, TG_ARGV[0]); RETURN NULL; END$$;
    CREATE TABLE accounts (id int PRIMARY KEY, card_id int); CREATE TABLE cards (id int PRIMARY KEY REFERENCES accounts);
    ALTER TABLE accounts ADD FOREIGN KEY (card_id) REFERENCES cards; GRANT REFERENCES ON accounts TO auditor;
    CREATE TRIGGER audit AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION record_caller('application');
    INSERT INTO accounts VALUES (1), (101); INSERT INTO cards VALUES (1), (101); ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
    SET ROLE auditor; CREATE TABLE entries (id int PRIMARY KEY REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO entries VALUES (1), (101);
    CREATE CONSTRAINT TRIGGER audit AFTER DELETE ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_caller('auditor')"""
MIXED_CYCLE = """; RESET ROLE; CREATE TABLE limits (id int PRIMARY KEY, rule_id int); CREATE TABLE rules (id int PRIMARY KEY REFERENCES limits);
    ALTER TABLE limits ADD FOREIGN KEY (rule_id) REFERENCES rules; INSERT INTO limits VALUES (1), (101); INSERT INTO rules VALUES (1), (101);
    ALTER TABLE rules OWNER TO auditor; ALTER TABLE rules ENABLE ROW LEVEL SECURITY"""
OVERLOAD = """SET ROLE application; CREATE FUNCTION public.obj_description(oid, text) RETURNS text LANGUAGE sql AS
    $$INSERT INTO callers VALUES (current_user, 'overload'); SELECT pg_catalog.obj_description($1, $2::name)$$"""
TABLE_NAMES = ["entries", "cards", "accounts", "limits", "rules"]

for open_source in (open_postgresql, lambda: open_postgresql(18), open_group):
    with open_source() as source, open_group() as target:
        for side in (source, target):
            side.execute_sql("CREATE ROLE application; CREATE ROLE auditor;" + SCHEMA + MIXED_CYCLE)
        target.execute_sql("TRUNCATE entries, cards, accounts, limits, rules")
        run_migrate("start", source, target, "--existing-schema", "--accept-byte-order", *(f"--table={name} WHERE (id > 100)" for name in TABLE_NAMES))
        run_migrate("cutover", source, target)
        script = run_migrate("finish", source, target).stdout
        source.execute_sql("DROP TRIGGER audit ON accounts; DROP TRIGGER audit ON entries" if IS_CONTROL else OVERLOAD)
        result = source.run_script(script)
        check_equal("result of the script", (result.returncode, result.stderr), (0, ""))
        check_equal("callers", source.execute_sql("SELECT * FROM callers ORDER BY 2"), [] if IS_CONTROL else [("application",) * 2, ("auditor",) * 2])
        check_equal("remaining rows", [source.execute_sql(f"SELECT id FROM {name}") for name in TABLE_NAMES], [[(1,)]] * len(TABLE_NAMES))
        check_equal("tables with row security", source.execute_sql("SELECT relname FROM pg_class WHERE relrowsecurity ORDER BY 1"), [("accounts",), ("rules",)])
        check_equal("remaining roles", source.execute_sql("SELECT rolname FROM pg_roles WHERE rolname LIKE 'tallydb\\_%'"), [])
exit_with_result()
