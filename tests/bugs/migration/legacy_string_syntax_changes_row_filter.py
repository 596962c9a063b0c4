r"""A PostgreSQL database has standard_conforming_strings = off, and a split has the filter `code LIKE E'eu\\_%'`. The group reads another
filter than PostgreSQL. Both sides accept writes of the moved rows, and a return omits the group's confirmed writes, all without an error.

Promise: O129, O130, O132.
Cause: pg_get_expr doubles each backslash under that setting, and the group reads two. In the other direction, PostgreSQL removes
the backslash from the group's text. --control keeps the default.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as server, open_group() as target:
    source = server.create_database("ledger")
    for side in (source, target):
        side.execute_sql("CREATE TABLE accounts (code text PRIMARY KEY, balance int)")
    source.execute_sql("INSERT INTO accounts VALUES ('eu_1', 100), ('us_1', 100)")
    if not IS_CONTROL:
        source.execute_sql("ALTER DATABASE ledger SET standard_conforming_strings = off")
    run_migrate("start", source, target, "--existing-schema", "--table", r"accounts WHERE (code LIKE E'eu\\_%')")
    check_equal("SQLSTATE of a write on the follower", str(target.try_sql("UPDATE accounts SET balance = 100"))[:5], "25006")
    run_migrate("cutover", source, target)
    assert target.execute_sql("UPDATE accounts SET balance = 70 WHERE code = 'eu_1'") == 1
    run_migrate("cutover", target, source)
    check_equal("balance after the return", source.execute_sql("SELECT balance FROM accounts WHERE code = 'eu_1'"), [(70,)])
exit_with_result()
