# flags: long
"""A function returns NULL for every role but the table's owner. PostgreSQL 15 applies a row after the cutover has begun to wait for its writer.
The target must then have the owner's index keys, or refuse the generated column. An ordinary function needs no rebuild behind the fence.

Promise: the target has the source's data and constraints; docs/migration.md (The cutover).
Cause: the applier has another role name than the owner. --control omits the dependence on the role.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate, wait_for_migrate

for definition in ("CREATE UNIQUE INDEX ON debts (add_fee(amount))", "CREATE UNIQUE INDEX ON debts (amount) WHERE add_fee(amount) > 0",
                   "ALTER TABLE debts ADD total int GENERATED ALWAYS AS (add_fee(amount)) STORED"):
    with open_group() as source, open_postgresql() as target:
        for side in (source, target):
            side.execute_sql("CREATE ROLE lender")
        source.execute_sql(f"""GRANT CREATE ON SCHEMA public TO lender; SET ROLE lender;
            CREATE VIEW own_fees AS SELECT 1 AS fee WHERE {"true" if IS_CONTROL else "current_user = 'lender'"};
            CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM public.own_fees); END';
            CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -$1';
            CREATE TABLE debts (id int PRIMARY KEY, amount int); CREATE INDEX ordinary ON debts (negate(amount)); {definition}""")
        run_migrate("start", source, target)
        with source.connect(autocommit=False) as writer:
            writer.execute("SET ROLE lender; INSERT INTO debts VALUES (1, 12)")
            if "INDEX" not in definition:  # The comparison before the fence waits for open writers.
                writer.commit()
            process, first_lines = start_migrate("cutover", source, target), ""
            while "INDEX" in definition and "Stop the writers" not in first_lines:
                first_lines += (line := process.stderr.readline())
                assert line, first_lines
        result = wait_for_migrate(process)
        if "INDEX" not in definition:
            check_equal("whether the cutover refuses the generated column", "the sides differ" in result.stderr, not IS_CONTROL)
            continue
        check_equal("exit code of the cutover", result.returncode, 0)
        check_equal("rebuilds behind the fence", result.stderr.count("Rebuilding"), 0 if IS_CONTROL else 1)
        check_equal("duplicate", str(target.try_sql("SET ROLE lender; INSERT INTO debts VALUES (2, 12)"))[:5], "23505")
exit_with_result()
