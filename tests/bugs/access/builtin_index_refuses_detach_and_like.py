"""A table has a composite column and an index that calls no user's function and does not read that column. A superuser's LIKE ... INCLUDING ALL
and the DETACH PARTITION of another owner's partition fail with 55000 "can call a user-defined function".

Promise (partitioning.md): only an index that can call a user's function, also through a domain, restricts the owners.
Cause: CanIndexRunUserCode searches the text of the expression for the column's name, the table's name or any double quote.
--control makes the column text.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

INDEXES = {"users": "(lower(email_address))", "orders": '(id) WHERE "deletedAt" IS NULL', "payment": "(id) WHERE payment_state = 1"}

with open_group() as group:
    execute_sql(group, "CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; CREATE TYPE postal_address AS (city text)")
    for name, definition in INDEXES.items():
        execute_sql(group, f"""SET ROLE application; CREATE TABLE {name} (id int, address {'text' if IS_CONTROL else 'postal_address'},
                email_address text, "deletedAt" date, payment_state int) PARTITION BY RANGE (id);
            RESET ROLE; CREATE TABLE {name}_1 PARTITION OF {name} DEFAULT; CREATE INDEX ON {name} {definition}; INSERT INTO {name} VALUES (1)""")
        check_equal(f"LIKE {name}", try_sql(group, f"CREATE TABLE {name}_2 (LIKE {name} INCLUDING ALL)"), None)
        check_equal(f"DETACH {name}_1", try_sql(group, f"ALTER TABLE {name} DETACH PARTITION {name}_1"), None)
exit_with_result()
