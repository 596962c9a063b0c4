# flags: long 0.2.0
"""Each resume token of release 0.2.0 must continue the stream at its line, without a repeated or missing change."""
import os

from follower_support import list_tokens, read_stream
from recovery_support import EXECUTABLE, check_equal, exit_with_result, open_group, restart_with_executable


def list_changes(lines, last_index):
    return [(line["index"], line["type"], line["gid"], line.get("large_write_id"),
             [(row["table"], row["operation"], row["values"].get("id")) for row in line["rows"]]) for line in lines if line["index"] <= last_index]


def make_insertion(first_id):
    return f"INSERT INTO postings SELECT n, repeat(md5(n::text), 3000) FROM generate_series({first_id}, {first_id + 39}) n"


with open_group(0) as group:
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    for statement in ["CREATE TABLE postings (id int PRIMARY KEY, content text)", make_insertion(100),
                      "BEGIN; INSERT INTO postings VALUES (1); PREPARE TRANSACTION 'small'",
                      f"BEGIN; {make_insertion(200)}; PREPARE TRANSACTION 'committed'",
                      f"BEGIN; {make_insertion(300)}; PREPARE TRANSACTION 'aborted'", "DELETE FROM postings WHERE id = 100"]:
        group.commit_sql(statement)
    restart_with_executable(group, node, node.executable)
    for statement in ["COMMIT PREPARED 'small'", "COMMIT PREPARED 'committed'", "ROLLBACK PREPARED 'aborted'", "TRUNCATE postings"]:
        group.commit_sql(statement)
    lines, error_text = read_stream(group, executable=node.executable)
    check_equal("error of release 0.2.0", error_text, "")
    restart_with_executable(group, node, EXECUTABLE)
    last_index = lines[-1]["index"]
    for position, token in list_tokens(lines):
        resumed_lines, error_text = read_stream(group, "--resume", token)
        check_equal(f"error and changes after position={position}", (error_text, list_changes(resumed_lines, last_index)),
                    ("", list_changes(lines[position:], last_index)))
exit_with_result()
