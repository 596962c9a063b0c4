# flags: long 0.4.0
r"""Release 0.4.0 has cut over a split with the filter `code LIKE E'eu\\_%'` from a PostgreSQL database with standard_conforming_strings = off,
and has returned. The current `migrate` cuts over and returns again, without a warning, and omits the group's confirmed write.

Promise: O129, O130, and that an upgrade loses nothing.
Cause: CheckLegacyFilters checks nothing while the group is the follower, and StoreAdoptedRecord keeps the publication of the group, which has
the doubled backslashes, because its tables have the same names. --control keeps the default of the setting.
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
    run_migrate("cutover", target, source)
    migration_support.EXECUTABLE = os.environ["TALLYDB"]
    active, passive = source, target
    for balance in (80, 70):
        print("filters:", [side.execute_sql("SELECT rowfilter FROM pg_publication_tables") for side in (source, target)])
        assert active.execute_sql(f"UPDATE accounts SET balance = {balance} WHERE code = 'eu_1'") == 1
        if try_migrate("cutover", active, passive).returncode == 0:
            active, passive = passive, active
        check_equal("balance on the active side", active.execute_sql("SELECT balance FROM accounts WHERE code = 'eu_1'"), [(balance,)])
exit_with_result()
