# flags: long
"""After DROP TABLE, the node rewrites one table file in an endless loop, and no large drop frees space (O53).

Trigger: a large commit deletes one row of a table and writes no other row of it; the table is dropped later.
Cause: a compaction filter does not see deletions, so CompactFiles in KeyspaceReclaimer::DeleteContainedFiles
copies the level-0 file that holds the deletion, and the loop selects the copy. --control omits the DELETE.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from storage_support import IS_CONTROL

LOAD = """INSERT INTO {} SELECT id, content FROM generate_series(1, {}) id,
    (SELECT string_agg(md5(n::text), '') content FROM generate_series(1, 1000) n) incompressible"""

with open_group(15600, 1, ["memory_budget_mb=1024", "sql_thread_count=2"]) as group:
    connection, directory = group.connect(), group.get_node_directory(0)

    def get_table_files_size_mb():
        return sum(path.stat().st_size for path in directory.glob("*/*.sst")) >> 20

    def get_highest_file_number():
        return max(int(path.stem) for path in directory.glob("*/*.sst"))

    for name in ("events", "reports", "accounts"):
        execute_sql(connection, f"CREATE TABLE {name} (id int PRIMARY KEY, content text)")
    execute_sql(connection, LOAD.format("events", 300))
    execute_sql(connection, LOAD.format("reports", 3000))
    deletion = "" if IS_CONTROL else "DELETE FROM events WHERE id = 1;"
    execute_sql(connection, deletion + LOAD.format("accounts", 300))
    assert wait_until(get_table_files_size_mb) > 80, "the rows are not in table files"
    execute_sql(connection, "DROP TABLE events, reports")
    is_freed = wait_until(lambda: get_table_files_size_mb() < 30, 30)
    check_equal(f"space is free within 30 s, size_mb={wait_until(get_table_files_size_mb)}", is_freed, True)
    first_number = get_highest_file_number()
    time.sleep(3)
    file_count = get_highest_file_number() - first_number
    check_equal(f"the idle node creates few files in 3 s, file_count={file_count}", file_count < 20, True)
exit_with_result()
