"""Under DateStyle DMY, the default ROW('01/02/2020'::text, 30)::terms stores 2 January in a new group.

The same expression in a query gives 1 February. Cause: CoerceRecord (src/sql/analyzer/user_type_coercion.cc)
treats the text constant as an untyped literal. Its stored text keeps the day first, and CoerceLiteral reads
every literal of a stored definition with the month first. --control omits the cast to text.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group

TERMS = "ROW('01/02/2020', 30)::terms" if IS_CONTROL else "ROW('01/02/2020'::text, 30)::terms"

with open_release_group(NEW_EXECUTABLE, 23000) as group:
    connection = group.connect()
    execute_sql(connection, "SET DateStyle = 'ISO, DMY'")
    execute_sql(connection, f"""CREATE TYPE terms AS (start_date date, day_count int);
        CREATE TABLE invoices (terms terms DEFAULT {TERMS})""")
    check_equal("the default, and the same expression in a query",
                execute_sql(connection, f"INSERT INTO invoices DEFAULT VALUES RETURNING terms, {TERMS}"),
                [("(2020-02-01,30)", "(2020-02-01,30)")])
exit_with_result()
