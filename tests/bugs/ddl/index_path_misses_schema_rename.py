"""After some renames of a tenant's schema, its unique index calls the function in public and admits a duplicate.

Cause: the commit inferred the rename from the committed name of the table's current schema.
"""
from audit_support import execute_sql, exit_with_result, open_database
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, check_index

TENANT = (format_function("get_branch(int)", "$1") + "CREATE SCHEMA tenant1; SET search_path = tenant1, public;"
          + format_function("get_branch(int)", "$1 % 10") + format_function("make_code(int)", "get_branch($1)"))
RENAME = "ALTER SCHEMA tenant1 RENAME TO tenant2; SET search_path = tenant2, public;"
PARENT = """CREATE TABLE accounts (id int, region int DEFAULT 0) PARTITION BY LIST (region);
    CREATE UNIQUE INDEX ON accounts (make_code(id), region);"""
PARTITION = "CREATE TABLE public.other_accounts PARTITION OF accounts DEFAULT; INSERT INTO accounts VALUES (1);"
MIGRATIONS = [
    [TENANT + INDEXED_TABLE + RENAME],
    [TENANT + INDEXED_TABLE,
     RENAME + "INSERT INTO accounts VALUES (2); ALTER SCHEMA tenant2 RENAME TO tenant1; SET search_path = tenant1, public"],
    [TENANT + INDEXED_TABLE, RENAME + "ALTER TABLE accounts SET SCHEMA public"],
    [TENANT + PARENT, RENAME, PARTITION],
    [TENANT + PARENT + PARTITION, RENAME]]

for transactions in MIGRATIONS:
    with open_database(24640) as connect:
        connection = connect()
        for transaction in transactions:
            execute_sql(connection, transaction)
        check_index(connection, duplicate_id=11)
exit_with_result()
