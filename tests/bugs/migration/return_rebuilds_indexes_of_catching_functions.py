# flags: long
"""Two roles own the tables of a PostgreSQL 15 source, and an index's function catches the missing privilege of the applier role. `start`
accepts that index. After a cutover, writes and a return, PostgreSQL must have the owner's keys.

Promise: the target has the source's data and constraints; docs/migration.md (The cutover).
Cause: PostgreSQL 15's applier stores NULL keys, or omits the rows of a partial index. --control lets every role call the function.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, wait_until

QUERIES = {"expression index": "SELECT id FROM payments WHERE call_parse(reference) = 7",
           "partial index": "SELECT id FROM payments WHERE parse(reference) > 0 AND amount = 7"}
INDEX_SETTINGS = "SET ROLE application; SET enable_seqscan = off;"

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE application; CREATE ROLE auditor")
    source.execute_sql(f"""GRANT CREATE ON SCHEMA public TO application, auditor; SET ROLE auditor; CREATE TABLE reports (id int PRIMARY KEY);
        SET ROLE application; CREATE TABLE payments (id int PRIMARY KEY, reference text, amount int);
        CREATE FUNCTION cast_reference(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::int; END';
        {"" if IS_CONTROL else "REVOKE EXECUTE ON FUNCTION cast_reference FROM PUBLIC"};
        CREATE FUNCTION parse(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
            'BEGIN RETURN public.cast_reference($1); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
        CREATE FUNCTION call_parse(text) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = public AS 'SELECT parse($1)';
        CREATE UNIQUE INDEX ON payments (call_parse(reference)); CREATE UNIQUE INDEX ON payments (amount) WHERE parse(reference) > 0""")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    target.execute_sql("INSERT INTO payments SELECT id, id, id FROM generate_series(1, 100) id")
    assert wait_until(lambda: source.execute_sql("SELECT count(id) FROM payments") == [(100,)]), "PostgreSQL does not follow"
    for name, query in QUERIES.items():
        assert source.execute_sql(INDEX_SETTINGS + query) == ([(7,)] if IS_CONTROL else []), f"the applier stored unexpected keys in the {name}"
    run_migrate("cutover", target, source)
    for name, query in QUERIES.items():
        check_equal(f"lookup in the {name}", source.execute_sql(INDEX_SETTINGS + query), [(7,)])
    for row in ("(0, '7', 0)", "(0, '1000', 7)"):
        check_equal(f"duplicate {row=}", str(source.try_sql(f"SET ROLE application; INSERT INTO payments VALUES {row}"))[:5], "23505")
exit_with_result()
