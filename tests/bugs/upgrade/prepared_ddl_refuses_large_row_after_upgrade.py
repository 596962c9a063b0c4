# flags: 0.4.0
"""A group without any publication has one prepared CREATE TABLE. After the upgrade from 0.4.0, every UPDATE of a row above 64 MiB in
another table fails with 54000, until that prepare is decided or the upgrade is finalized.

Promise (upgrading.md): "At version 4, every feature works"; limits.md permits the row, and release 0.4.0 updates it.
Cause: NeedsPublicationBarrier (src/transaction/primary_state.cc) gives kPublicationBarrierLockId to each restored prepare of format 4 that
writes the catalog, also if it has no publication. Every write of the group is then listed, and format 4 cannot split the two row images.
--control omits the prepared transaction.
"""
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group

UPDATE_STATEMENT = "UPDATE documents SET revision = revision + 1"

with open_operated_group() as group:
    group.settings = ["memory_budget_mb=2000", "sql_thread_count=2", "busy_poll_us=0"]
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    node = group.nodes[0]
    group.execute_sql("CREATE TABLE documents (id int PRIMARY KEY, revision int, body text)")
    group.execute_sql("INSERT INTO documents VALUES (1, 0, repeat('x', 70000000))")
    if not IS_CONTROL:
        group.execute_sql("BEGIN; CREATE TABLE unrelated (id int); PREPARE TRANSACTION 'schema_change'")
    group.execute_sql(UPDATE_STATEMENT)
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    try:
        group.execute_sql(UPDATE_STATEMENT)
    except psycopg2.errors.ProgramLimitExceeded as error:
        exit_with_verdict(f"the UPDATE that release 0.4.0 accepts fails: {error}")
exit_with_verdict("")
