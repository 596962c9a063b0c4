# flags: long 0.2.0
"""A unique index of 0.2.0 on AT TIME ZONE with permanent daylight saving time admits a duplicate.

Trigger: a local time in the first hour of a year. Cause: where two transitions coincide,
PosixZoneRule::ConvertToUnixSeconds selects another offset than 0.2.0 and PostgreSQL 15.
--control uses a local time in February.
"""
import os
import signal
import sys

import audit_support
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

EXPRESSION = "(local_time AT TIME ZONE 'EST5EDT,0/0,J365/25')"
LOCAL_TIME = "2024-02-01 00:30" if "--control" in sys.argv else "2024-01-01 00:30"
current_executable, audit_support.EXECUTABLE = audit_support.EXECUTABLE, os.environ["TALLYDB_0_2_0"]
with open_group(15600, 1) as group:
    execute_sql(group.connect(), f"""
        CREATE TABLE events (id int PRIMARY KEY, local_time timestamp);
        CREATE UNIQUE INDEX ON events ({EXPRESSION}); INSERT INTO events VALUES (1, '{LOCAL_TIME}')""")
    group.stop_node(0, signal.SIGTERM)
    audit_support.EXECUTABLE = current_executable
    group.start_node(0)
    connection = group.connect()
    key = EXPRESSION.replace("local_time", f"timestamp '{LOCAL_TIME}'")
    rows = try_sql(connection, f"SELECT id FROM events WHERE {EXPRESSION} = {key}")
    check_equal("rows of the index lookup", rows, [(1,)])
    check_equal("duplicate", try_sql(connection, f"INSERT INTO events VALUES (2, '{LOCAL_TIME}')"), "23505")
exit_with_result()
