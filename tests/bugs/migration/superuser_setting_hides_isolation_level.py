"""A PostgreSQL server has default_transaction_isolation = serializable in its configuration, and its administrator's role overrides that
for maintenance. `start` and `cutover` exit with 0, and the application then runs at READ COMMITTED. TimeZone behaves alike.

Promise: docs/migration.md (different defaults of default_transaction_isolation or TimeZone are refused). The fix of
migration_drops_isolation_level_of_database is incomplete.
Cause: FetchDefaultSettings (src/cli/migration_checks.cc) takes `SET ... TO DEFAULT` of its own session for the default of the database,
but that includes the settings of the connected role. --control omits the setting of that role.
"""
from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_postgresql(options="-c default_transaction_isolation=serializable") as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE teller LOGIN PASSWORD 'test-password'")
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY)")
    if not IS_CONTROL:
        source.execute_sql("ALTER ROLE postgres SET default_transaction_isolation = 'read committed'")
    if try_migrate("start", source, target).returncode == 0 and try_migrate("cutover", source, target).returncode == 0:
        source_level, target_level = [Database(side.server, user="teller", password="test-password").execute_sql("SHOW transaction_isolation")
                                      for side in (source, target)]
        check_equal("isolation level of the application on the target", target_level, source_level)
exit_with_result()
