"""Two splits of one source have overlapping filters. The first is cut over and finished; its cleanup script is still under review.
The second `start` copies the outdated rows behind the first fence, and its `cutover` exits with 0. Two groups then accept writes of
the same account, and the second lacks the acknowledged writes of the first.

Promise: `start` refuses what it cannot move safely; `cutover` exits with 0 only with every acknowledged write of the selected rows; O129.
Cause: CheckStart and PlanCutover do not read the records of the source's other migrations, whose state and filters show that the rows
belong to another server. --control uses disjoint filters.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

WITHDRAWAL = "UPDATE accounts SET balance = balance - 100 WHERE id = 200 AND balance >= 100"

with open_group() as source, open_group() as first, open_group() as second:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT generate_series(1, 300), 100")
    run_migrate("start", source, first, "--name", "upper", "--table", "accounts WHERE (id >= 200)")
    for step in ("cutover", "finish"):
        run_migrate(step, source, first, "--name", "upper")
    results = [first.execute_sql(WITHDRAWAL)]
    row_filter = f"id BETWEEN 100 AND {199 if IS_CONTROL else 200}"
    if (try_migrate("start", source, second, "--name", "middle", "--table", f"accounts WHERE ({row_filter})").returncode == 0
            and try_migrate("cutover", source, second, "--name", "middle").returncode == 0):
        results.append(second.try_sql(WITHDRAWAL))
    check_equal("withdrawals of the whole balance of account 200", results.count(1), 1)
exit_with_result()
