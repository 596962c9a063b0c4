# flags: long 0.4.0
"""A row that release 0.4.0 stored stays readable and writable (docs/limits.md: "A wider row that is already stored can be read and updated").

The node has default settings and 2 GiB. Each statement succeeds on 0.4.0, and is repeated after the upgrade.

Cause: MemoryAccount::CheckWideRowSize admits a stored row only up to its size rounded up to a whole MiB, so the allowed growth is between zero
and 1 MiB, by chance. A longer status then fails with 54000 for ever. MemoryAccount::Reset forgets the row's size at the commit, so a holdable
cursor cannot return the row that it has stored (53200). --control uses rows below the new limit.
"""
import os
import signal
import sys

import psycopg

import limits_support
from limits_support import IS_CONTROL, LimitedGroup

NEW_EXECUTABLE, limits_support.EXECUTABLE = limits_support.EXECUTABLE, os.environ["TALLYDB_0_4_0"]
SCRIPTS = [["BEGIN", "UPDATE documents SET status = 'settled by the nightly batch' WHERE id = 1", "ROLLBACK"],
           ["BEGIN", "UPDATE documents SET body = body || repeat('y', 1000000) WHERE id = 2", "ROLLBACK"],
           ["DECLARE export CURSOR WITH HOLD FOR SELECT * FROM documents", "FETCH ALL export"]]


def list_errors(group):
    errors = []
    for statements in SCRIPTS:
        with group.connect() as connection:
            try:
                for statement in statements:
                    connection.execute(statement)
            except psycopg.Error as error:
                errors.append(f"{statement}: {error.sqlstate} {error.diag.message_primary}")
    return errors


with LimitedGroup(node_count=1, memory_mb=2048) as group:
    node = group.nodes[0]
    group.execute_sql("CREATE TABLE documents (id int PRIMARY KEY, status text, body text)")
    for row_id, size_bytes in ((1, ((2 if IS_CONTROL else 20) << 20) - 16), (2, 4_000_000 if IS_CONTROL else 40_000_000)):
        group.execute_sql(f"INSERT INTO documents VALUES ({row_id}, 'new', repeat('x', {size_bytes}))")
    assert list_errors(group) == [], "a statement failed on release 0.4.0"
    node.stop_server(signal.SIGTERM)
    limits_support.EXECUTABLE = NEW_EXECUTABLE
    node.start_server()
    group.wait_for_primary()
    errors = list_errors(group)
    for error in errors:
        print("FAIL", error)
    sys.exit(1 if errors else 0)
