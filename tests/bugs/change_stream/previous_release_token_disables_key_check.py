# flags: long 0.2.0
"""A follower that has resumed from a token of release 0.2.0 passes a later removal of a primary key's scale, although it
has read both definitions. It deletes the key 1.5 of a row that the consumer has as 1.50.

Cause: LogFormatter::RestoreDefinitionState (src/server/change_stream/log_formatter.cc) takes a token without a second part
for a stream that has printed no such key. --control takes the token from this release.
"""
import json
import os
import sys

from follower_support import list_tokens, read_stream, start_follower
from recovery_support import EXECUTABLE, check_equal, exit_with_result, open_group

with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    for statement in ["CREATE TABLE prices (id numeric(10,2) PRIMARY KEY)", "INSERT INTO prices VALUES (1.5)", "CREATE TABLE token_marker (id int)"]:
        group.commit_sql(statement)
    lines, _ = read_stream(group, executable=EXECUTABLE if "--control" in sys.argv else node.executable)
    with start_follower(group, "--resume", list_tokens(lines)[-1][1]) as follower:
        try:
            follower.stdout.readline()
            group.commit_sql("ALTER TABLE prices ALTER id TYPE numeric")
            group.commit_sql("DELETE FROM prices")
            printed_row = next((row for text in follower.stdout for row in json.loads(text)["rows"] if row["table"] == "prices"), None)
        finally:
            follower.kill()
        check_equal("printed row, and the error names the table", (printed_row, "primary key of table prices" in follower.stderr.read()), (None, True))
exit_with_result()
