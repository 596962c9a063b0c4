# flags: postgresql18
"""CREATE SUBSCRIPTION ... WITH (origin = none) of PostgreSQL 18 fails against TallyDB. It works against PostgreSQL 15.

Promise: S141 (PostgreSQL's subscriptions consume pgoutput).
Cause: the subscriber's check of origins calls pg_partition_tree, which unsupported_builtins.cc refuses.
--control omits the option.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql, wait_until
from publisher_support import make_dsn, open_postgresql

OPTIONS = "" if "--control" in sys.argv else "WITH (origin = none)"

with open_postgresql() if "--postgresql" in sys.argv else open_database(24000) as connect, open_postgresql(18) as connect_subscriber:
    source, target = connect(), connect_subscriber()
    for connection in (source, target):
        execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY)")
    execute_sql(source, "INSERT INTO payments VALUES (1); CREATE PUBLICATION capture FOR TABLE payments")
    result = try_sql(target, f"CREATE SUBSCRIPTION capture CONNECTION %s PUBLICATION capture {OPTIONS}", [make_dsn(source)])
    check_equal("the copied rows", result if isinstance(result, str) else wait_until(lambda: execute_sql(target, "TABLE payments")), [(1,)])
exit_with_result()
