# flags: long
"""A transaction that also truncates or drops a table inserts rows below minimum_free_space_mb, until the node stops (O53, C5).

Trigger: each transaction inserts rows and has a temporary table with ON COMMIT DROP, or, with --truncate, empties a staging table.
Cause: ReleasesSpace in commit/pipeline/sequencer.cc returns true at the first kDropKeyspace, whatever else the record puts.
--control only inserts.
"""
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from storage_support import IS_CONTROL, fill_volume, get_free_mb, open_group_on_volumes, read_server_log

SETTINGS = ["memory_budget_mb=128", "sql_thread_count=2", "log_segment_size_mb=4"]
INSERT = """INSERT INTO events (content) SELECT content FROM generate_series(1, 8),
    (SELECT string_agg(md5(n::text), '') content FROM generate_series(1, 1000) n) incompressible"""
TRIGGER = "TRUNCATE staging" if "--truncate" in sys.argv else "CREATE TEMPORARY TABLE batch (id int) ON COMMIT DROP"

with open_group_on_volumes(15600, 400, 1, SETTINGS, "tmpfs") as group:
    connection, directory = group.connect(), group.get_node_directory(0)
    execute_sql(connection, "CREATE TABLE events (id bigserial PRIMARY KEY, content text); CREATE TABLE staging (id int)")
    fill_volume(directory / "foreign_file", 80)
    time.sleep(2)
    assert try_sql(connection, INSERT) == "53100", "space is not low"
    commit_count = 0
    while (result := try_sql(connection, INSERT if IS_CONTROL else f"{TRIGGER}; {INSERT}")) == 8:
        commit_count += 1
        time.sleep(0.01)
    time.sleep(0.5)
    check_equal(f"commits below minimum_free_space_mb=256, free_mb={get_free_mb(directory)}", commit_count, 0)
    check_equal("result of the last transaction", result, "53100")
    check_equal("stops of the node", [line for line in read_server_log(group) if "stops serving" in line], [])
exit_with_result()
