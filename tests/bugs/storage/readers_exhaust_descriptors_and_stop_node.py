# flags: long
"""Reads can open table files up to the open file limit, and the next commit that needs a file stops the node.

Trigger: more table files than descriptors, and one session with a cursor on each of many tables.
Cause: after TableOpener::ReserveDescriptors, max_open_files bounds only the files that no iterator uses.
Nothing keeps descriptors from readers for the log, flushes and staged files. --control opens 100 cursors.
"""
import resource

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from storage_support import IS_CONTROL, read_server_log

TABLE_COUNT = 560
TABLES_PER_COMMIT = 16
LOAD = "INSERT INTO t{} SELECT n, repeat('x', 30000) FROM generate_series({}) n"

resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
with open_group(15600, 1, ["memory_budget_mb=256", "sql_thread_count=2"]) as group:
    writer, reader = group.connect(), group.connect()
    for first_index in range(0, TABLE_COUNT, TABLES_PER_COMMIT):
        indexes = range(first_index, first_index + TABLES_PER_COMMIT)
        execute_sql(writer, ";".join(f"CREATE TABLE t{i} (id int PRIMARY KEY, body text)" for i in indexes))
        execute_sql(writer, ";".join(LOAD.format(index, "1, 12") for index in indexes))
    execute_sql(reader, "BEGIN READ ONLY")
    for index in range(100 if IS_CONTROL else TABLE_COUNT):
        statement = f"SAVEPOINT s; DECLARE c{index} CURSOR FOR SELECT id FROM t{index}; FETCH c{index}"
        if (result := try_sql(reader, statement)) != [(1,)]:
            print(f"cursor {index} failed with {result}")
            try_sql(reader, "ROLLBACK TO s")
            break
    check_equal("rows of another session's large INSERT", try_sql(writer, LOAD.format(0, "101, 300")), 200)
    check_equal("stops of the node", [line for line in read_server_log(group) if "stops serving" in line], [])
exit_with_result()
