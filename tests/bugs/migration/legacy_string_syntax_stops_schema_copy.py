# flags: open long
"""`migrate start` cannot copy the schema of a PostgreSQL database whose default is standard_conforming_strings = off.

--control keeps the default of the setting.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_postgresql() as server, open_group() as target:
    source = server.create_database("ledger")
    source.execute_sql("CREATE TABLE accounts (code text PRIMARY KEY, balance int)")
    if not IS_CONTROL:
        source.execute_sql("ALTER DATABASE ledger SET standard_conforming_strings = off")
    result = try_migrate("start", source, target)
    check_equal(f"exit code of start ({result.stderr.strip()})", result.returncode, 0)
exit_with_result()
