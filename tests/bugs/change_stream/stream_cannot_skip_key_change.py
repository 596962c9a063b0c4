# flags: open long 0.2.0
"""The documented `--from-index INDEX --ignore-history` fails again at a key change of release 0.2.0, if the same
statement has dropped a column.

Cause: the table history then has the earlier definition, and CheckCommittedDefinitions
(src/server/change_stream/log_formatter.cc) also checks the first entry. --control omits the DROP COLUMN.
"""
import os
import re
import sys

from follower_support import read_stream
from recovery_support import check_equal, exit_with_result, open_group

with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    for statement in ["CREATE TABLE prices (id numeric(10,2) PRIMARY KEY, note text)", "INSERT INTO prices VALUES (1.5)",
                      "ALTER TABLE prices ALTER id TYPE numeric" + ("" if "--control" in sys.argv else ", DROP COLUMN note"),
                      "DELETE FROM prices"]:
        group.commit_sql(statement)
    reported_index = re.search(r"at index (\d+)", read_stream(group)[1])[1]
    lines, error_text = read_stream(group, "--from-index", reported_index, "--ignore-history")
    operations = [row["operation"] for line in lines for row in line["rows"] if row["table"] == "prices"]
    check_equal("operations and error", (operations, error_text), (["delete"], ""))
exit_with_result()
