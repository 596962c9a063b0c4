# flags: long 0.1.0
"""A dump does not restore a table whose default calls currval or setval on a sequence that release 0.1.0 renamed (42P01).

Cause: 0.1.0 tracked only the argument of nextval, so the default keeps the former name. --control omits the rename.
"""
from audit_support import exit_with_result
from upgrade_support import IS_CONTROL
from upgraded_dump_support import check_restored_table

rename_sql = "" if IS_CONTROL else "ALTER SEQUENCE numbers RENAME TO batch_numbers"
for default in ["currval('numbers')", "setval('numbers', 5)"]:
    check_restored_table(f"""CREATE SEQUENCE numbers; CREATE TABLE entries (batch bigint DEFAULT {default});
        INSERT INTO entries VALUES (1); {rename_sql}""", "entries")
exit_with_result()
