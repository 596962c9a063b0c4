"""After a tenant's schema is renamed, its unique index calls the function in public instead of the tenant's, and admits a duplicate.

Cause: the recorded search path kept the old name.
"""
from function_definitions import format_function
from function_index_support import INDEXED_TABLE, check_migration

check_migration(format_function("get_branch(int)", "$1") + "CREATE SCHEMA tenant1; SET search_path = tenant1, public;"
                + format_function("get_branch(int)", "$1 % 10") + format_function("make_code(int)", "get_branch($1)")
                + INDEXED_TABLE,
                "ALTER SCHEMA tenant1 RENAME TO tenant2; SET search_path = tenant2, public", duplicate_id=11)
