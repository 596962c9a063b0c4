# flags: long 0.2.0
"""Release 0.2.0 prepares the removal of a primary key's scale, which commits after `upgrade finalize` while the follower
is stopped. The resumed stream deletes the key 1.5 of a row that it has put as 1.50, and does not fail.

Cause: the resume token lacked the key's modifier, and the table history has no definition for that commit.
"""
import json
import os

from audit_support import run_command
from follower_support import read_stream, start_follower
from recovery_support import EXECUTABLE, check_equal, exit_with_result, open_group, restart_with_executable

with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    for statement in ["CREATE TABLE prices (id numeric(10,2) PRIMARY KEY)", "INSERT INTO prices VALUES (1.5)",
                      "BEGIN; ALTER TABLE prices ALTER id TYPE numeric; PREPARE TRANSACTION 'change'"]:
        group.commit_sql(statement)
    restart_with_executable(group, node, EXECUTABLE)
    group.commit_sql("CREATE TABLE upgrade_marker (id int)")
    run_command("upgrade", "finalize", "--data-dir", node.directory)
    with start_follower(group) as follower:
        try:
            follower.stdout.readline()
            group.commit_sql("CREATE TABLE token_marker (id int)")
            token = next(json.loads(text)["resume_token"] for text in follower.stdout if "token_marker" in text)
        finally:
            follower.kill()
    group.commit_sql("COMMIT PREPARED 'change'")
    group.commit_sql("DELETE FROM prices")
    lines, error_text = read_stream(group, "--resume", token)
    check_equal("printed rows", [row for line in lines for row in line["rows"] if row["table"] == "prices"], [])
    check_equal("the error names the table", "primary key of table prices" in error_text, True)
exit_with_result()
