"""A dump does not restore a view with a literal of a domain over regclass or regproc.

Cause: ConsumeBoundReference (src/sql/catalog/bound_text.cc) requires "::reg" after a literal, so the dump has pg_oid."<oid>".
"""
from backup_support import IS_CONTROL
from view_dump_support import check_restored_view

TYPE = "regclass" if IS_CONTROL else "table_reference"
check_restored_view("CREATE DOMAIN table_reference AS regclass; CREATE TABLE orders (id int)",
                    f"SELECT 'orders'::{TYPE}::text", "DROP TABLE orders; DROP DOMAIN table_reference")
