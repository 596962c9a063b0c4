# flags: long 0.1.0
"""After an upgrade from 0.1.0, a dump does not restore a table with a column named xmin (42701).

Cause: src/sql/ddl/table_columns.cc refuses the names of system columns, which 0.1.0 accepted. --control uses another name.
"""
from audit_support import exit_with_result
from upgrade_support import IS_CONTROL
from upgraded_dump_support import check_restored_table

column_name = "minimum_x" if IS_CONTROL else "xmin"
check_restored_table(f"CREATE TABLE regions ({column_name} int); INSERT INTO regions VALUES (1)", "regions")
exit_with_result()
