"""A split moves the rows with lower(city) = 'évry' from a group to PostgreSQL with locale C. `start` refuses that, and says to add COLLATE "C"
to the text columns. The operator does so in the existing schema of the server that the message names. Both cutovers then exit with 0, but
the group lacks the update that PostgreSQL has acknowledged for 'Évry'.

Promise: O130; docs/migration.md (a filter is refused if "the sides would select different rows").
Cause: CheckRowFilter (src/cli/migration_checks.cc) probes only PostgreSQL's column, and CheckColumns ignores has_c_collation. The group's
column has the default collation, whose `lower` knows Unicode. --control writes the collation in the filter instead.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

UPDATE = "UPDATE balances SET amount = 0 WHERE city = 'Évry'"
C_COLLATION = 'COLLATE "C"'


def try_start(column):
    return try_migrate("start", group, shop, "--existing-schema", "--table", f"balances WHERE (lower({column}) = 'évry')").returncode


with open_group() as group, open_postgresql() as server:
    shop = server.create_database("shop", "TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C'")
    group.execute_sql("""CREATE TABLE balances (city text PRIMARY KEY, amount int);
        INSERT INTO balances VALUES ('Évry', 100), ('évry', 100), ('Paris', 100)""")
    shop.execute_sql("CREATE TABLE balances (city text PRIMARY KEY, amount int)")
    assert try_start("city") == 1
    shop.execute_sql(f"ALTER TABLE balances ALTER city TYPE text {C_COLLATION}")
    if try_start(f"city {C_COLLATION}" if IS_CONTROL else "city") == 0:
        run_migrate("cutover", group, shop)
        assert [side.try_sql(UPDATE) for side in (group, shop)].count(1) == 1
        run_migrate("cutover", shop, group)
        check_equal("amount after the return", group.execute_sql("SELECT amount FROM balances WHERE city = 'Évry'"), [(0,)])
exit_with_result()
