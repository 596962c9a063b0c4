# flags: long
"""Two replicas with less free space than the primary fill their volumes, and the group stops (O53, C5).

Trigger: small commits in a group whose volumes differ in free space by more than minimum_free_space_mb.
Cause: Sequencer::CheckRecord considers only the primary's space, and the role moves to the voter with the most. The
replicas store entries until a write fails. Without a majority there is no primary for reads or for DROP TABLE.
--control gives all four volumes the same free space.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql, wait_until
from storage_support import IS_CONTROL, fill_volume, get_free_mb, open_group_on_volumes

SETTINGS = ["memory_budget_mb=128", "sql_thread_count=2", "minimum_free_space_mb=64", "log_segment_size_mb=4"]
INSERT = """INSERT INTO events (content) SELECT content FROM generate_series(1, 8),
    (SELECT string_agg(md5(n::text), '') content FROM generate_series(1, 1000) n) incompressible"""

with open_group_on_volumes(15600, 400, 4, SETTINGS) as group:
    execute_sql(group.connect(), """CREATE TABLE events (id bigserial PRIMARY KEY, content text);
                                    CREATE TABLE accounts (id int PRIMARY KEY)""")
    for index in range(4) if IS_CONTROL else (2, 3):
        fill_volume(group.get_node_directory(index) / "foreign_file", 120)
    connection, error_count = group.connect(), 0
    while error_count < 12:
        if connection.closed:
            connection = wait_until(lambda: group.connect(None, 0.5), 1) or connection
        error_count = 0 if try_sql(connection, INSERT) == 8 else error_count + 1
        time.sleep(0.25 if error_count else 0.02)
    free_mb = [get_free_mb(group.get_node_directory(index)) for index in range(4)]
    rows = wait_until(lambda: execute_sql(group.connect(None, 1), "SELECT count(*) FROM accounts"), 15)
    check_equal(f"read on the primary within 15 s, free_mb={free_mb}", rows, [(0,)])
    is_dropped = wait_until(lambda: execute_sql(group.connect(None, 1), "DROP TABLE IF EXISTS events") == -1, 15)
    check_equal("DROP TABLE within 15 s", is_dropped, True)
exit_with_result()
