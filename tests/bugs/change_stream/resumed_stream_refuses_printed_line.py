# flags: long 0.2.0
"""Release 0.2.0 removes the scale of an empty table's primary key. A stream passes that entry, but `--resume` with the
token of that line fails.

Cause: LogFormatter::RestoreDefinitionState (src/server/change_stream/log_formatter.cc) cannot tell its own token
without printed modifiers from a token of 0.2.0. --control only drops the column.
"""
import os
import sys

from follower_support import list_tokens, read_stream
from recovery_support import check_equal, exit_with_result, open_group

with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    group.commit_sql("CREATE TABLE prices (id numeric(10,2) PRIMARY KEY, note text)")
    group.commit_sql("ALTER TABLE prices DROP COLUMN note" + ("" if "--control" in sys.argv else ", ALTER id TYPE numeric"))
    lines, error_text = read_stream(group)
    if error_text:
        raise RuntimeError(f"the first stream failed: {error_text=}")
    check_equal("error of the resumed stream", read_stream(group, "--resume", list_tokens(lines)[-1][1])[1], "")
exit_with_result()
