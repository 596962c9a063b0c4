# flags: long 0.1.0
"""A prepare of 0.1.0 under pg_advisory_xact_lock(hashtext('wallet-1')) does not exclude a client that sends the new release's hash as
a number to a primary that has never evaluated hashtext.

Cause: the primary cannot tell that number from any other key. --control computes the key on the running primary.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, open_release_group, restart_nodes

with open_release_group(OLD_EXECUTABLE, 23520) as group:
    execute_sql(group.connect(), "BEGIN; SELECT pg_advisory_xact_lock(hashtext('wallet-1')); PREPARE TRANSACTION 'first'")
    restart_nodes(group, NEW_EXECUTABLE)
    [(key,)] = execute_sql(group.connect(), "SELECT hashtext('wallet-1')")
    if not IS_CONTROL:
        restart_nodes(group, NEW_EXECUTABLE)
    check_equal("lock beside the prepare", execute_sql(group.connect(), f"SELECT pg_try_advisory_xact_lock({key})"), [(False,)])
exit_with_result()
