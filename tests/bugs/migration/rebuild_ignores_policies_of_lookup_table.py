"""The function of a unique index reads another role's table, whose policy admits every row. The applier stores the right keys. The cutover's
REINDEX then gets 42501. So no cutover is possible, or, if the function has WHEN OTHERS, the cutover succeeds and replaces the keys by NULL.

Promise: O123, O128; the target has the source's data and constraints.
Cause: kDefaultSettings of migration_stored_values.cc leaves the command's `row_security = off`. --control omits the row security.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

for handler in ("EXCEPTION WHEN OTHERS THEN RETURN NULL;", ""):
    with open_group() as source, open_postgresql() as target:
        for side in (source, target):
            side.execute_sql(f"""CREATE ROLE lender; GRANT CREATE ON SCHEMA public TO lender;
                CREATE TABLE fees (fee int PRIMARY KEY); INSERT INTO fees VALUES (1); GRANT SELECT ON fees TO lender;
                CREATE POLICY readers ON fees FOR SELECT USING (true); {"" if IS_CONTROL else "ALTER TABLE fees ENABLE ROW LEVEL SECURITY;"}
                SET ROLE lender; CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
                    'BEGIN RETURN $1 + (SELECT fee FROM public.fees); {handler} END';
                CREATE TABLE debts (id int PRIMARY KEY, amount int); CREATE UNIQUE INDEX ON debts (add_fee(amount))""")
        run_migrate("start", source, target, "--existing-schema", "--table", "debts")
        source.execute_sql("SET ROLE lender; INSERT INTO debts SELECT id, id FROM generate_series(1, 5000) id")
        run_migrate("compare", source, target)
        query = "SET ROLE lender; SET enable_seqscan = off; SELECT id FROM debts WHERE add_fee(amount) = 13"
        assert source.execute_sql(query) == target.execute_sql(query) == [(12,)], "the keys are wrong before the cutover"
        exit_code = try_migrate("cutover", source, target).returncode
        check_equal(f"exit code of the cutover, with {handler=}", exit_code, 0)
        if exit_code == 0:
            check_equal("lookup", target.execute_sql(query), [(12,)])
            check_equal("duplicate", str(target.try_sql("SET ROLE lender; INSERT INTO debts VALUES (0, 12)"))[:5], "23505")
exit_with_result()
