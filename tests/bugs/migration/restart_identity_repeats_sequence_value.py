"""After TRUNCATE ... RESTART IDENTITY on the active side, the follower's sequence issues the same values as the active side's.

Promise: no value of a sequence is issued by both sides.
Cause: the appliers restart the fenced sequence at its START value. --control omits RESTART IDENTITY.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

NEXTVAL = "SELECT nextval('batches_id_seq')"

with open_postgresql() as postgresql, open_group() as group:
    postgresql.execute_sql("CREATE TABLE batches (id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY)")
    run_migrate("start", postgresql, group)
    for active, follower in [(postgresql, group), (group, postgresql)]:
        active.execute_sql("TRUNCATE batches" + ("" if IS_CONTROL else " RESTART IDENTITY"))
        run_migrate("compare", active, follower)
        active_values, follower_values = [[side.try_sql(NEXTVAL) for _ in range(3)] for side in (active, follower)]
        check_equal("values that both sides have issued", [value for value in active_values if value in follower_values], [])
        run_migrate("cutover", active, follower)
        check_equal("START value of the new active side", follower.execute_sql("SELECT seqstart FROM pg_sequence"), [(5,)])
exit_with_result()
