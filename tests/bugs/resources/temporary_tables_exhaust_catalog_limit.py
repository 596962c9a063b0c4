# flags: long
"""A role without grants makes a superuser's DDL above 4 KiB fail with 53200 while its session is open.

Trigger: comments on temporary tables fill the catalog limit. Cause: TransactionCatalog::CheckStoredSize has
one limit for all roles, and counts temporary objects. --control creates one comment of each size.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group(15600, 1, ["memory_budget_mb=128"]) as group:
    superuser, reporter = group.connect(), group.connect()
    execute_sql(superuser, "CREATE ROLE reporter")
    execute_sql(reporter, "SET ROLE reporter")
    for size_bytes in (1_000_000, 50_000, 5000):
        for index in range(1 if "--control" in sys.argv else 25):
            name = f"scratch_{size_bytes}_{index}"
            statement = f"CREATE TEMP TABLE {name} (id int); COMMENT ON TABLE {name} IS %s"
            if try_sql(reporter, statement, ["x" * size_bytes]) != -1:
                break
    result = try_sql(superuser, "CREATE FUNCTION get_terms() RETURNS text LANGUAGE sql AS %s",
                     [f"SELECT '{'x' * 6000}'"])
    check_equal("result of CREATE FUNCTION with a body of 6 KB", result, -1)
exit_with_result()
