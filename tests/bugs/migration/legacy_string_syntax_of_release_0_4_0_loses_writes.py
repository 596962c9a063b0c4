# flags: long 0.4.0
r"""Release 0.4.0 has cut over a split with the filter `code LIKE E'eu\\_%'` from a PostgreSQL database with standard_conforming_strings = off.
The current `migrate` adopts it. The return succeeds without a warning, and omits the group's confirmed writes.

Promise: O129, O130, and that an upgrade loses nothing.
Cause: the group's publication has the filter with doubled backslashes. The adoption takes that filter for both sides, so the cutover's
comparison selects no row. --control keeps the default of the setting.
"""
import os

import migration_support
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_postgresql() as server, open_group() as target:
    source = server.create_database("ledger")
    for side in (source, target):
        side.execute_sql("CREATE TABLE accounts (code text PRIMARY KEY, balance int)")
    source.execute_sql("INSERT INTO accounts VALUES ('eu_1', 100), ('us_1', 100)")
    if not IS_CONTROL:
        source.execute_sql("ALTER DATABASE ledger SET standard_conforming_strings = off")
    migration_support.EXECUTABLE = os.environ["TALLYDB_0_4_0"]
    run_migrate("start", source, target, "--existing-schema", "--table", r"accounts WHERE (code LIKE E'eu\\_%')")
    run_migrate("cutover", source, target)
    migration_support.EXECUTABLE = os.environ["TALLYDB"]
    assert target.execute_sql("UPDATE accounts SET balance = 70 WHERE code = 'eu_1'") == 1
    print("filters:", [side.execute_sql("SELECT rowfilter FROM pg_publication_tables") for side in (source, target)])
    active = source if try_migrate("cutover", target, source).returncode == 0 else target
    check_equal("balance on the active side", active.execute_sql("SELECT balance FROM accounts WHERE code = 'eu_1'"), [(70,)])
    check_equal("sides that accept the row",
                sum(side.try_sql("UPDATE accounts SET balance = balance WHERE code = 'eu_1'") == 1 for side in (source, target)), 1)
    check_equal("whether the return has succeeded", active is source, IS_CONTROL)
    if active is target:  # The remedy that the refusal names.
        migration_support.EXECUTABLE = os.environ["TALLYDB_0_4_0"]
        source.run_script(run_migrate("finish", source, target).stdout)
        check_equal("rows of the source", source.execute_sql("TABLE accounts"), [("us_1", 100)])
        check_equal("rows of the target", target.execute_sql("TABLE accounts"), [("eu_1", 70)])
exit_with_result()
