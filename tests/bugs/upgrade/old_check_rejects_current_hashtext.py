# flags: open long 0.1.0
"""After an upgrade from 0.1.0, a CHECK of that release rejects the hashtext that a statement computes.

Cause: the CHECK keeps the hash function of 0.1.0, which a statement can call only as tallydb_version1_hashtext.
--control creates the table with the new release.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

with open_release_group(NEW_EXECUTABLE if IS_CONTROL else OLD_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), "CREATE TABLE accounts (name text, shard int CHECK (shard = hashtext(name)))")
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    check_equal("inserted rows", try_sql(group.connect(), "INSERT INTO accounts VALUES ('a', hashtext('a'))"), 1)
exit_with_result()
