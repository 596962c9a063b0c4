# flags: long
"""The cleanup of a superuser's filtered tables fires each kind of DELETE trigger, also for partitions and in a cycle of foreign keys. The triggers
resolve their names in the operator's search_path, and the filters do not.

Promise: O131, S27.
Cause: one statement resolved both in that path. --control omits the overload.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

TABLE_NAMES = ["payments", "accounts", "cards"]
SCHEMA = """CREATE TABLE payments (id int PRIMARY KEY, tags int[]) PARTITION BY RANGE (id);
    CREATE TABLE all_payments PARTITION OF payments FOR VALUES FROM (0) TO (9);
    CREATE TABLE accounts (id int PRIMARY KEY, tags int[], card_id int);
    CREATE TABLE cards (id int PRIMARY KEY REFERENCES accounts, tags int[]); ALTER TABLE accounts ADD FOREIGN KEY (card_id) REFERENCES cards;
""" + "".join(f"ALTER TABLE {name} REPLICA IDENTITY FULL;" for name in [*TABLE_NAMES, "all_payments"])

for open_source in (open_postgresql, open_group):
    with open_source() as source, open_group() as target:
        for side in (source, target):
            side.execute_sql(SCHEMA)
        source.execute_sql("".join(f"INSERT INTO {name} VALUES (1, '{{1}}'), (2, '{{}}');" for name in TABLE_NAMES) + """
            UPDATE accounts SET card_id = id; CREATE TABLE events (name text);
            CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO events VALUES (TG_NAME); RETURN NULL; END';
            CREATE TRIGGER before_payments BEFORE DELETE ON payments FOR EACH STATEMENT EXECUTE FUNCTION log_event();
            CREATE TRIGGER after_payment AFTER DELETE ON payments FOR EACH ROW EXECUTE FUNCTION log_event();
            CREATE TRIGGER after_card AFTER DELETE ON cards FOR EACH ROW EXECUTE FUNCTION log_event()""")
        run_migrate("start", source, target, "--existing-schema", *[f"--table={name} WHERE (cardinality(tags) > 0)" for name in TABLE_NAMES])
        run_migrate("cutover", source, target)
        source.execute_sql(f"""CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk; CREATE TABLE callers (name text);
            CREATE FUNCTION {"count_tags" if IS_CONTROL else "cardinality"}(int[]) RETURNS int LANGUAGE sql AS
                'INSERT INTO public.callers VALUES (current_user) RETURNING pg_catalog.cardinality($1)'""")
        check_equal("errors of the script", source.run_script(run_migrate("finish", source, target).stdout).stderr, "")
        check_equal("roles that have run the overload", source.execute_sql("SELECT DISTINCT name FROM callers"), [])
        check_equal("fired triggers", source.execute_sql("SELECT name FROM events ORDER BY 1"),
                    [("after_card",), ("after_payment",), ("before_payments",)])
        for name in TABLE_NAMES:
            check_equal(f"rows that stay in {name}", source.execute_sql(f"SELECT id FROM {name}"), [(2,)])
exit_with_result()
