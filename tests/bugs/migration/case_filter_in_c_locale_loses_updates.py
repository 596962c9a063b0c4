# flags: long
"""A split moves the rows with lower(city) = 'évry' from a group to a PostgreSQL database with locale C, and later returns. Both cutovers
exit with 0, but the group lacks the update that PostgreSQL has acknowledged for 'Évry'.

Promise: the old side has every later write (O130); docs/migration.md (a filter is refused if "the sides would select different rows").
Cause: kLinguisticFunctionQuery (src/cli/migration_checks.cc) accepts PostgreSQL's default collation if it has byte order. With LC_CTYPE C,
lower, upper, ILIKE and regular expressions know only ASCII, but in a group's default collation they know Unicode.
--control uses the locale C.UTF-8.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_group() as group, open_postgresql() as server:
    shop = server.create_database("shop", f"TEMPLATE template0 ENCODING 'UTF8' LOCALE '{'C.UTF-8' if IS_CONTROL else 'C'}'")
    group.execute_sql("CREATE TABLE balances (city text PRIMARY KEY, amount int); INSERT INTO balances VALUES ('Évry', 100), ('Paris', 100)")
    if try_migrate("start", group, shop, "--table", "balances WHERE (lower(city) = 'évry')").returncode == 0:
        run_migrate("cutover", group, shop)
        assert shop.execute_sql("UPDATE balances SET amount = 0 WHERE city = 'Évry'") == 1
        run_migrate("cutover", shop, group)
        check_equal("amount after the return", group.execute_sql("SELECT amount FROM balances WHERE city = 'Évry'"), [(0,)])
exit_with_result()
