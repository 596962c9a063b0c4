# flags: postgresql18
"""After a cutover from PostgreSQL 18, the first write of a table with FORCE ROW LEVEL SECURITY disables the reverse
subscription. The old side then gets no later write, and a return is refused. No step warns of it.

Promise: O130 (until `finish`, the old side has every later write, and a cutover returns to it).
Cause: from version 16, PostgreSQL applies changes as the table's owner, and refuses a table whose policies bind that role.
ReverseDirection (src/cli/migration_cutover.cc) does not set `run_as_owner = true`. --control omits FORCE.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate, wait_until

with open_postgresql(18) as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE ledger_owner")
    source.execute_sql("""CREATE TABLE accounts (id int PRIMARY KEY, tenant text, balance bigint);
        INSERT INTO accounts VALUES (1, 'a', 100); ALTER TABLE accounts OWNER TO ledger_owner;
        CREATE POLICY tenants ON accounts USING (tenant = current_setting('application.tenant', true));
        ALTER TABLE accounts ENABLE ROW LEVEL SECURITY""")
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE accounts FORCE ROW LEVEL SECURITY")
    if all(try_migrate(step, source, target).returncode == 0 for step in ("start", "compare", "cutover")):
        target.execute_sql("UPDATE accounts SET balance = 5")
        wait_until(lambda: source.execute_sql("SELECT FROM accounts WHERE balance = 5"), 5)
        check_equal("balance on the old side", source.execute_sql("SELECT balance FROM accounts"), [(5,)])
        check_equal("exit code of the return", try_migrate("cutover", target, source).returncode, 0)
exit_with_result()
