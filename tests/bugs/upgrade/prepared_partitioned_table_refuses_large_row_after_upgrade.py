# flags: open long 0.4.0
"""Between the upgrade from 0.4.0 and its finalization, a prepared CREATE of a partitioned table makes an UPDATE of a row above 64 MiB fail with 54000.

Promise (upgrading.md): "At version 4, every feature works".
Cause: such a prepare holds the publication barrier, so every write is listed, and format 4 cannot split the two row images.
--control prepares a table without partitions.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group, restart_nodes

with open_release_group(os.environ["TALLYDB_0_4_0"], 25000, settings=["memory_budget_mb=2000"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE documents (id int PRIMARY KEY, revision int, body text)")
    execute_sql(connection, "INSERT INTO documents VALUES (1, 0, repeat('x', 70000000))")
    execute_sql(connection, f"BEGIN; CREATE TABLE events (id int) {'' if IS_CONTROL else 'PARTITION BY LIST (id)'}; PREPARE TRANSACTION 'schema_change'")
    restart_nodes(group, NEW_EXECUTABLE)
    check_equal("updated rows", try_sql(group.connect(), "UPDATE documents SET revision = revision + 1"), 1)
exit_with_result()
