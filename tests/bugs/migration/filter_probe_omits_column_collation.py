# flags: long
"""A group's column is declared with COLLATE "C". `start` of a split to PostgreSQL with a linguistic default collation refuses a filter that
orders that column, and tells the operator to add COLLATE "C". Release 0.4.0 accepts it, and both sides select the same rows.

Promise: `--table 't WHERE (...)'` moves those rows (O132); docs/migration.md refuses only a filter in a linguistic collation.
Cause: CheckRowFilter (src/cli/migration_checks.cc) declares the columns of its probe table without their collations.
--control repeats the collation in the filter.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

ROW_FILTER = """merchant COLLATE "C" >= 'n'""" if IS_CONTROL else "merchant >= 'n'"

with open_group() as source, open_postgresql() as server:
    target = server.create_database("shop", "TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
    source.execute_sql("""CREATE TABLE balances (merchant text COLLATE "C" PRIMARY KEY); INSERT INTO balances VALUES ('otto'), ('Zalando')""")
    check_equal("exit code of start", try_migrate("start", source, target, "--table", f"balances WHERE ({ROW_FILTER})").returncode, 0)
exit_with_result()
