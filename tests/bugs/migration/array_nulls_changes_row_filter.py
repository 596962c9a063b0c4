"""A split from PostgreSQL has a filter with a NULL array element. With array_nulls = off, a writer and the cleanup script read the string 'NULL':
the fence refuses a row that has not moved, and the script deletes it. As a default of the database, the setting changes replicated arrays.

Promise: O129, O131, O132.
Cause: each session parses the filter's text with its own settings. --control keeps the default.
"""
from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

ARGUMENTS = ("--existing-schema", "--table", "accounts WHERE (code = ANY ('{eu,NULL}'))")

with open_postgresql() as server, open_group() as target:
    source = server.create_database("ledger")
    for side in (source, target):
        side.execute_sql("CREATE TABLE accounts (code text PRIMARY KEY, balance int)")
    source.execute_sql("INSERT INTO accounts VALUES ('eu', 100), ('NULL', 100)")
    if not IS_CONTROL:
        source.execute_sql("ALTER DATABASE ledger SET array_nulls = off")
        result = try_migrate("start", source, target, *ARGUMENTS)
        check_equal("start refuses the default", result.returncode != 0 and "array_nulls" in result.stderr, True)
        source.execute_sql("ALTER DATABASE ledger RESET array_nulls")
    run_migrate("start", source, target, *ARGUMENTS)
    run_migrate("cutover", source, target)
    client = Database(source.server, dbname="ledger", options=f"-c array_nulls={'on' if IS_CONTROL else 'off'}")
    check_equal("updated rows that stay", client.try_sql("UPDATE accounts SET balance = 70 WHERE code = 'NULL'"), 1)
    result = client.run_script(run_migrate("finish", source, target).stdout)
    assert result.returncode == 0, result.stderr
    check_equal("rows that stay", source.execute_sql("SELECT code FROM accounts"), [("NULL",)])
exit_with_result()
