"""One ordinary role owns all migrated tables. An index's function reads a view that filters by current_user. PostgreSQL 15's applier has
another role name, so it stores NULL keys. Each step succeeds; after the cutover a lookup misses rows, and the unique index accepts a duplicate.

Promise: the target has the source's data and constraints. The known issue covers only several owners.
Cause: membership in the owner does not change current_user, and nothing refuses or rebuilds such an index. --control filters by a constant.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE lender")
    source.execute_sql(f"""GRANT CREATE ON SCHEMA public TO lender; SET ROLE lender;
        CREATE VIEW own_fees AS SELECT fee FROM (VALUES (1, 'lender')) fees (fee, reader) WHERE reader = {"'lender'" if IS_CONTROL else "current_user"};
        CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM public.own_fees); END';
        CREATE TABLE debts (id int PRIMARY KEY, amount int); CREATE UNIQUE INDEX ON debts (add_fee(amount));
        INSERT INTO debts SELECT id, id FROM generate_series(1, 5000) id""")
    query = "SET ROLE lender; SELECT id FROM debts WHERE add_fee(amount) = 13"
    assert source.execute_sql(query) == [(12,)]
    for step in ("start", "compare", "cutover"):
        run_migrate(step, source, target)
    target.execute_sql("ANALYZE debts")
    check_equal("lookup", target.execute_sql(query), [(12,)])
    check_equal("duplicate", str(target.try_sql("SET ROLE lender; INSERT INTO debts VALUES (0, 12)"))[:5], "23505")
exit_with_result()
