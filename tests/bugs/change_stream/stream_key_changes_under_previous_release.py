# flags: long 0.2.0
"""Release 0.2.0 removes the scale of a numeric primary key without a rewrite. The new `log dump` prints the key of
an earlier put as 1.50, and that of the row's later delete or update as 1.5, so a consumer keeps the old row.

Cause: AddKeyColumns (src/sql/catalog/row_formatter.cc) applies the column's current modifier, and only this release
rewrites the table when that is removed.
The command must fail and name the table. --control omits the ALTER TABLE.
"""
import json
import os
import signal

from recovery_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group, restart_with_executable, run_command

with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    group.commit_sql("CREATE TABLE prices (id numeric(10,2) PRIMARY KEY); INSERT INTO prices VALUES (1.5)")
    if not IS_CONTROL:
        group.commit_sql("ALTER TABLE prices ALTER id TYPE numeric")
    restart_with_executable(group, node, EXECUTABLE)
    group.commit_sql("DELETE FROM prices")
    node.stop_server(signal.SIGTERM)
    result = run_command("log", "dump", "--json", "--data-dir", node.directory, check=IS_CONTROL)
    lines = result.stdout.splitlines()
    check_equal("last printed operation", json.loads(lines[-1])["rows"][0]["operation"], "delete")
    keys = set()
    for row in (row for line in lines for row in json.loads(line)["rows"] if row["table"] == "prices"):
        (keys.add if row["operation"] == "put" else keys.discard)(row.get("key", row["values"])["id"])
    if IS_CONTROL:
        check_equal("keys that the consumer retains", keys, set())
    else:
        check_equal("exit code, and the error names the table", (result.returncode, "primary key of table prices" in result.stderr), (1, True))
exit_with_result()
