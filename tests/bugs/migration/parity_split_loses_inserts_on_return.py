"""A table with a `bigserial` key is split with `WHERE (id % 2 = 0)` into a new group. The cutover gives the source the even values of the
sequence, and the target the odd ones. So the source refuses every INSERT with 25006, and every INSERT of the target is outside the filter:
it is acknowledged but not replicated. `compare` and the return exit with 0, and the active side lacks those rows.

Promise: O130 (until `finish`, the old side has every later write), O132 (only the moved rows are fenced).
Cause: DivideSequence (src/cli/migration_sequences.cc) selects the series by the source's last value, and no check compares them with a
filter on the sequence's column. A target whose schema `start` has copied accepts rows outside the filter.
--control has one more row, so the series happen to match the filter.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

INSERTION = "INSERT INTO accounts (balance) VALUES (100) RETURNING id"

with open_group() as source, open_group() as target:
    source.execute_sql(f"""CREATE TABLE accounts (id bigserial PRIMARY KEY, balance bigint);
        INSERT INTO accounts (balance) SELECT 0 FROM generate_series(1, {11 if IS_CONTROL else 10})""")
    run_migrate("start", source, target, "--table", "accounts WHERE (id % 2 = 0)")
    run_migrate("cutover", source, target)
    check_equal("errors of insertions on the source", [result[:5] for result in map(source.try_sql, [INSERTION] * 3) if isinstance(result, str)], [])
    ids = [target.execute_sql(INSERTION)[0] for _ in range(3)]
    run_migrate("compare", source, target)
    run_migrate("cutover", target, source)
    check_equal("acknowledged accounts that the return has omitted", sorted(set(ids) - set(source.execute_sql("SELECT id FROM accounts"))), [])
exit_with_result()
