"""A moved table takes its ids from a sequence through a function (a default or a trigger), and a table that stays uses the same
sequence in a default. `cutover` exits with 0 and leaves the target's sequence at 1, so the target issues used ids again.
Release 0.4.0 copied the value of that sequence.

Promise: a split shares no ids; docs/migration.md ("For any other [sequence] that the tables use ... the sides take alternate values"); O132.
Cause: FetchSideSequences (src/cli/migration_sequences.cc) omits a sequence that has a column, if no such column is in a migrated table.
pg_depend does not show a use in a function. --control calls nextval in the default of the moved table.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

with open_group() as source, open_group() as target:
    default = "'tr_' || nextval('object_ids')" if IS_CONTROL else "make_id('tr_')"
    source.execute_sql(f"""
        CREATE SEQUENCE object_ids;
        CREATE FUNCTION make_id(prefix text) RETURNS text LANGUAGE sql AS $$SELECT prefix || nextval('public.object_ids')$$;
        CREATE TABLE reports (id bigint PRIMARY KEY DEFAULT nextval('object_ids'));
        CREATE TABLE transfers (tenant int, id text DEFAULT {default}, PRIMARY KEY (tenant, id));
        INSERT INTO transfers (tenant) SELECT 1 + n % 2 FROM generate_series(1, 100) n""")
    run_migrate("start", source, target, "--table", "transfers WHERE (tenant = 2)")
    used_ids = {row[0] for row in source.execute_sql("SELECT id FROM transfers")}
    if try_migrate("cutover", source, target).returncode == 0:
        results = [target.try_sql("INSERT INTO transfers (tenant) VALUES (2) RETURNING id") for _ in range(4)]
        check_equal("failed inserts", [result for result in results if isinstance(result, str)], [])
        check_equal("ids issued twice", sorted(used_ids & {result[0][0] for result in results}), [])
exit_with_result()
