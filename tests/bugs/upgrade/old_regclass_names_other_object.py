# flags: long 0.1.0
"""After the upgrade, regclass constants and values that release 0.1.0 stored refer to other objects.

Causes: src/sql/catalog/bound_text.cc binds only the spellings nextval('name') and nextval('name'::regclass), although 0.1.0 followed a
rename through any cast and refused the DROP. The OIDs of the system views have also changed. --control stays on release 0.1.0.
"""
from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result,
                              found_old_group, open_group, restart_with_executable, run_command, try_sql)

with open_group(0) as group:
    (node,) = found_old_group(group, 1)
    group.commit_sql("""CREATE SEQUENCE numbers START 1000; CREATE TABLE invoices (number bigint DEFAULT nextval('numbers'::pg_catalog.regclass));
        CREATE TABLE watched (relation regclass); INSERT INTO watched VALUES ('information_schema.tables'), ('pg_prepared_xacts')""")
    if not IS_CONTROL:
        restart_with_executable(group, node, EXECUTABLE)
        run_command("upgrade", "finalize", "--data-dir", node.directory)
    connection = group.connect()
    check_equal("DROP of the sequence of a default", try_sql(connection, "BEGIN; DROP SEQUENCE numbers"), "2BP01")
    execute_sql(connection, "ROLLBACK; ALTER SEQUENCE numbers RENAME TO invoice_numbers; CREATE SEQUENCE numbers")
    check_equal("invoice number after the rename", try_sql(connection, "INSERT INTO invoices DEFAULT VALUES RETURNING number"), [(1000,)])
    check_equal("stored values", execute_sql(connection, "SELECT relation::text FROM watched ORDER BY 1"),
                [("information_schema.tables",), ("pg_prepared_xacts",)])
exit_with_result()
