# flags: long 0.2.0
"""Release 0.2.0 logs an INSERT and then ADD COLUMN. After the upgrade, `log dump` prints the earlier row with
the column that did not exist yet, before the line that defines it. Release 0.2.0 prints it correctly.

Cause: AddRowColumns (src/sql/catalog/row_formatter.cc) pads each short image to the known definition. That
needs an earlier definition for each ADD COLUMN, which 0.2.0 does not store (DescribesOldRows).
--control runs the statements after the upgrade.
"""
import json
import os
import signal
import subprocess

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              restart_with_executable, run_command)


def find_first_payment(lines):
    rows = (row for line in lines for row in json.loads(line).get("rows", []))
    return next(row["values"] for row in rows if row["table"] == "payments")


with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    if IS_CONTROL:
        restart_with_executable(group, node, EXECUTABLE)
    group.commit_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    first_index = str(group.commit_sql("SELECT tallydb_applied_index()")[0][0] + 1)
    group.commit_sql("INSERT INTO payments VALUES (1)")
    group.commit_sql("ALTER TABLE payments ADD COLUMN fee int DEFAULT 7")
    restart_with_executable(group, node, EXECUTABLE)
    with subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--data-dir", node.directory,
                           "--from-index", first_index, "--ignore-history"],
                          stdout=subprocess.PIPE, text=True) as follower:
        try:
            check_equal("row of --follow", find_first_payment(follower.stdout), {"id": "1"})
        finally:
            follower.kill()
    node.stop_server(signal.SIGTERM)
    dump = run_command("log", "dump", "--json", "--data-dir", node.directory, "--from-index", first_index)
    check_equal("row of the offline dump", find_first_payment(dump.stdout.splitlines()), {"id": "1"})
exit_with_result()
