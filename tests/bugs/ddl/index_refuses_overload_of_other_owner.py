"""CREATE INDEX fails with 42883 if the owner of the table has one overload of a callee, and the call needs another role's.

Cause: IndexBinder accepted another owner only for a name without any visible object.
"""
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, check_migration, format_as_role

check_migration(format_as_role("maintainer", format_function("add_fee(int)", "$1")) + format_function("add_fee(text)", "0")
                + format_function("make_code(int)", "add_fee($1)"),
                INDEXED_TABLE + "ALTER FUNCTION add_fee(int) OWNER TO ledger")
