# flags: long
"""A resumed stream of a group that never ran an earlier release stops at `CREATE TABLE` with a numeric key, if a log
segment before its token is damaged.

Cause: FindEarlierKeyModifiers (src/cli/change_follower.cc) reads the whole retained log after any token without a
colon, and returns its error. --control leaves the segment intact.
"""
import sys

from follower_support import list_tokens, read_stream
from recovery_support import check_equal, exit_with_result, open_group

with open_group(1, ["log_segment_size_mb=1"]) as group:
    group.commit_sql("CREATE TABLE filler (content text)")
    for _ in range(200):
        group.commit_sql("INSERT INTO filler SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 10000)")
    group.commit_sql("INSERT INTO filler VALUES ('last')")
    _, token = list_tokens(read_stream(group)[0])[-1]
    if "--control" not in sys.argv:
        segment_paths = sorted(path for path in (group.nodes[0].directory / "log").iterdir() if path.name[0].isdigit())
        with segment_paths[1].open("r+b") as segment_file:
            segment_file.seek(100_000)
            segment_file.write(b"damaged")
    group.commit_sql("CREATE TABLE prices (id numeric PRIMARY KEY)")
    group.commit_sql("INSERT INTO prices VALUES (1)")
    lines, error_text = read_stream(group, "--resume", token, "--timeout", 5)
    operations = [row["operation"] for line in lines for row in line["rows"] if row["table"] == "prices"]
    check_equal("operations and error", (operations, error_text), (["put"], ""))
exit_with_result()
