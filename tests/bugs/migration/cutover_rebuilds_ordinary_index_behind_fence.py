"""Two roles own the tables, and an index calls a pure function in a schema that only they can use. The applier stores the right keys, and no row
changes during the cutover. It still rebuilds the index again behind the fence, where --timeout limits that.

Promise: behind the fence, the cutover "repeats the rebuild or the comparison only if the results differ" (docs/migration.md).
Cause: AreRecentResultsEqual parses the expression as the applier, which needs no USAGE to run it, and takes the error for a difference.
--control grants USAGE to PUBLIC.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE lender; CREATE ROLE auditor")
    source.execute_sql(f"""CREATE SCHEMA util AUTHORIZATION lender; GRANT USAGE ON SCHEMA util TO {"PUBLIC" if IS_CONTROL else "auditor"};
        GRANT CREATE ON SCHEMA public TO lender, auditor; SET ROLE auditor; CREATE TABLE reviews (id int PRIMARY KEY); SET ROLE lender;
        CREATE FUNCTION util.hash_amount(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN md5($1::text); END';
        CREATE TABLE debts (id int PRIMARY KEY, amount int); CREATE INDEX ON debts (util.hash_amount(amount));
        INSERT INTO debts SELECT id, id FROM generate_series(1, 500000) id""")
    run_migrate("start", source, target)
    check_equal("rebuild count", run_migrate("cutover", source, target).stderr.count("Rebuilding"), 1)
exit_with_result()
