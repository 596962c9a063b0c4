# flags: open
"""A keyless table with REPLICA IDENTITY FULL has a float8 NaN that SQL computed ('Infinity' * 0). After a cutover between two groups,
an update of that row disables the reverse subscription with "lacks the row to update", although the row exists.

Promise: O130 (the old side has every later write), S158 (only a missing row is a conflict).
Cause: HaveIdenticalColumns (src/sql/executor/table_layout.cc), which RowFinder::LockRow uses, compares encoded bytes. The computed NaN
has the sign bit, and the text "NaN" of the stream is parsed without it.
--control inserts the literal 'NaN'.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, wait_for_apply

SCORE = "'NaN'" if IS_CONTROL else "'Infinity'::float8 * 0"

with open_group() as source, open_group() as target:
    source.execute_sql("CREATE TABLE risk_scores (account_id int, score float8); ALTER TABLE risk_scores REPLICA IDENTITY FULL; "
                       f"INSERT INTO risk_scores VALUES (1, {SCORE})")
    run_migrate("start", source, target)
    run_migrate("cutover", source, target)
    target.execute_sql("UPDATE risk_scores SET score = 0.5")
    check_equal("state and error of the reverse subscription", wait_for_apply(source, target), ("streaming", None))
    check_equal("rows of the old side", source.execute_sql("TABLE risk_scores"), [(1, 0.5)])
exit_with_result()
