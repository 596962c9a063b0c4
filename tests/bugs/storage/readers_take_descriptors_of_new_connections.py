# flags: long
"""One reading session makes the node refuse every new connection, a superuser's too.

Trigger: more table files than descriptors, and one session with a cursor on each of many tables.
Cause: table files stay open up to the threshold of IsReservedDescriptor, from which clients are refused.
--control opens 100 cursors.
"""
import resource

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, open_group, wait_until
from storage_support import IS_CONTROL

TABLE_COUNT = 560
TABLES_PER_COMMIT = 16
LOAD = "INSERT INTO t{} SELECT n, repeat('x', 30000) FROM generate_series(1, 12) n"


def can_connect(group):
    return wait_until(lambda: open_connection([group.base_port], group.password), 5) is not None


resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
with open_group(15600, 1, ["memory_budget_mb=256", "sql_thread_count=2"]) as group:
    reader = group.connect()
    for first_index in range(0, TABLE_COUNT, TABLES_PER_COMMIT):
        indexes = range(first_index, first_index + TABLES_PER_COMMIT)
        execute_sql(reader, ";".join(f"CREATE TABLE t{i} (id int PRIMARY KEY, body text)" for i in indexes))
        execute_sql(reader, ";".join(LOAD.format(index) for index in indexes))
    execute_sql(reader, "BEGIN READ ONLY")
    for index in range(100 if IS_CONTROL else TABLE_COUNT):
        execute_sql(reader, f"DECLARE c{index} CURSOR FOR SELECT id FROM t{index}; FETCH c{index}")
    check_equal("a second client connects while the cursors are open", can_connect(group), True)
    execute_sql(reader, "COMMIT")
    check_equal("a second client connects afterwards", can_connect(group), True)
exit_with_result()
