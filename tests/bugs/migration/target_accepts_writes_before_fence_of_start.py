"""A client retries an INSERT on the target while `start` runs. The target acknowledges it between the copy of the schema and the fence. `start`
and both cutovers exit with 0, and the source, which is active after the return, lacks that payment.

Promise: O129, O130; docs/migration.md (`start` refuses "Rows of the target among the moved ones").
Cause: Subscribe (src/cli/migration_start.cc) looks for such rows only before CreateFence, and not at all after it has copied the schema.
--control starts that client after `start`.
"""
import contextlib

import psycopg

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, start_migrate, wait_for_migrate

with open_group() as source, open_group() as target, target.connect() as connection:
    source.execute_sql("CREATE TABLE payments (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), amount int)")
    process, ids = start_migrate("start", source, target), []
    if IS_CONTROL:
        process.wait(60)
    while not ids and process.poll() is None:
        with contextlib.suppress(psycopg.errors.UndefinedTable, psycopg.errors.ReadOnlySqlTransaction):
            ids += connection.execute("INSERT INTO payments (amount) VALUES (1) RETURNING id").fetchall()
    if wait_for_migrate(process).returncode == 0:
        run_migrate("cutover", source, target)
        run_migrate("cutover", target, source)
        check_equal("payments after the return", source.execute_sql("SELECT id FROM payments"), ids)
exit_with_result()
