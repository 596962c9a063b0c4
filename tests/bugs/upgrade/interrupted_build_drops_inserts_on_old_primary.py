# flags: long 0.3.0
"""After a failover to release 0.1.0 during REINDEX CONCURRENTLY, INSERT ... ON CONFLICT DO NOTHING drops a row whose key no row has.

Cause: also before `upgrade finalize`, ConcurrentBuild (src/sql/ddl/concurrent_index.cc) loads a unique index from a snapshot, so the
invalid index can hold stale entries. This release tests them against the row (TableWriter::IsEntryStale). Release 0.1.0, whose invalid
indexes only lack entries, takes each one for a conflict. CREATE UNIQUE INDEX CONCURRENTLY is the same. --control fails over to this release.
The script uses release 0.3.0, the oldest that can share a group with this one.
"""
import threading
import time

from recovery_support import (EXECUTABLE, IS_CONTROL, RELEASE_3_EXECUTABLE, check_equal, execute_sql,
                              exit_with_result, found_old_group, open_group, restart_with_executable, try_sql)

with open_group(0) as group:
    nodes = found_old_group(group, 4, RELEASE_3_EXECUTABLE)
    group.commit_sql("CREATE TABLE holds (id int PRIMARY KEY, reference text); CREATE UNIQUE INDEX by_reference ON holds (reference);"
                     "INSERT INTO holds VALUES (1, 'order-1'), (2, 'order-2')")
    upgraded = nodes[3]
    for node in nodes if IS_CONTROL else [upgraded]:
        restart_with_executable(group, node, EXECUTABLE)
    group.promote_node(upgraded)
    execute_sql(long_transaction := group.connect(), "BEGIN; INSERT INTO holds VALUES (3, 'order-3')")
    execute_sql(writer := group.connect(), "BEGIN; DELETE FROM holds WHERE id = 1")
    threading.Thread(target=try_sql, args=(group.connect(), "REINDEX INDEX CONCURRENTLY by_reference"), daemon=True).start()
    time.sleep(1)  # The open transactions stand in for the duration of a large build.
    execute_sql(writer, "COMMIT")
    upgraded.stop_server()

    connection = group.connect()
    check_equal("rows before the insertion", execute_sql(connection, "SELECT reference FROM holds"), [("order-2",)])
    check_equal("plain insertion", try_sql(connection, "BEGIN; INSERT INTO holds VALUES (4, 'order-1')"), 1)
    execute_sql(connection, "ROLLBACK")
    check_equal("inserted row count", try_sql(connection, "INSERT INTO holds VALUES (4, 'order-1') ON CONFLICT DO NOTHING"), 1)
exit_with_result()
