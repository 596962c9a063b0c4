# flags: long 0.2.0
"""`log dump --data-dir --from-index` exits with 0 across the removal of a primary key's scale by release 0.2.0, although
it has read both definitions. It deletes the key 1.5 of a row that the dump of the earlier range has put as 1.50.

Cause: only the follower calls LogFormatter::MarkKeysUnknown, so CheckCommittedDefinitions
(src/server/change_stream/log_formatter.cc) ignores table_with_changed_key. --control omits the ALTER TABLE.
"""
import json
import os
import sys

from audit_support import run_command
from recovery_support import check_equal, exit_with_result, open_group

is_control = "--control" in sys.argv
with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    group.commit_sql("CREATE TABLE prices (id numeric(10,2) PRIMARY KEY)")
    group.commit_sql("INSERT INTO prices VALUES (1.5)")
    command = ["log", "dump", "--json", "--data-dir", node.directory]
    put_index = next(json.loads(text)["index"] for text in run_command(*command).stdout.splitlines() if '"id":"1.50"' in text)
    if not is_control:
        group.commit_sql("ALTER TABLE prices ALTER id TYPE numeric")
    group.commit_sql("DELETE FROM prices")
    result = run_command(*command, "--from-index", put_index + 1, check=False)
    print(result.stdout + result.stderr, end="")
    check_equal("exit code, and the error names the table", (result.returncode, "primary key of table prices" in result.stderr),
                (0, False) if is_control else (1, True))
exit_with_result()
