"""A replaced function leaves an index stale if its caller has an overload of another owner.

Cause: IndexBinder added the owners of the bound functions only after its traversal, which had omitted their overloads.
"""
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, check_migration, format_as_role

FUNCTIONS = (format_function("get_fee()", "1") + format_function("add_fee(int)", "$1 + get_fee()")
             + format_function("make_code(int)", "add_fee($1)"))
check_migration(format_as_role("maintainer", FUNCTIONS) + format_function("add_fee(text)", "0") + INDEXED_TABLE,
                format_function("get_fee()", "50"))
