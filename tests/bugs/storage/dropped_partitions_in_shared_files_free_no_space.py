# flags: long
"""On a node that is low on space, DROP TABLE of half of the partitions frees nothing (O53).

Trigger: one large INSERT has filled 60 partitions with 5 MB each, a newer table has a row, and 150 MiB
are free.
Cause: TableSequenceWriter (src/engine/rocks/staging_area.cc) lets all keyspaces after the 16th share their
files, so DeleteFilesInRange removes none. Their compaction takes all of level 0, never fits, and is canceled
each time. --control omits the newer table, whose flushed file overlaps all others.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql, wait_until
from storage_support import IS_CONTROL, fill_volume, get_free_mb, open_group_on_volumes

PARTITION_COUNT = 60
FREE_MB = 150
NEWER_TABLE = "CREATE TABLE accounts AS SELECT 1 id"
LOAD = """INSERT INTO events SELECT day, id, content FROM generate_series(0, %s) day,
    generate_series(1, 150) id,
    (SELECT string_agg(md5(n::text), '') content FROM generate_series(1, 1000) n) incompressible"""

with open_group_on_volumes(15600, 2500, 1, ["memory_budget_mb=1024", "sql_thread_count=2"], "tmpfs") as group:
    connection, directory = group.connect(), group.get_node_directory(0)
    execute_sql(connection, """CREATE TABLE events (day int, id int, content text, PRIMARY KEY (day, id))
        PARTITION BY LIST (day)""")
    for day in range(PARTITION_COUNT):
        execute_sql(connection, f"CREATE TABLE events_{day} PARTITION OF events FOR VALUES IN ({day})")
    execute_sql(connection, LOAD, [PARTITION_COUNT - 1])
    execute_sql(connection, "INSERT INTO events VALUES (0, -1)" if IS_CONTROL else NEWER_TABLE)
    for number in range(10):  # The node purges its log meanwhile.
        time.sleep(1.5)
        if get_free_mb(directory) > FREE_MB + 1:
            fill_volume(directory / f"foreign_file_{number}", FREE_MB)
    assert try_sql(connection, "INSERT INTO events VALUES (0, 0)") == "53100", "space is not low"
    execute_sql(connection, "DROP TABLE " + ", ".join(f"events_{day}" for day in range(20, 50)))
    row_count = wait_until(lambda: execute_sql(connection, "INSERT INTO events VALUES (0, 0)"), 70)
    check_equal(f"rows inserted within 70 s of the drop, free_mb={get_free_mb(directory)}", row_count, 1)
exit_with_result()
