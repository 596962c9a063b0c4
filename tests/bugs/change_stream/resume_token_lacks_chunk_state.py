# flags: long 0.1.0
"""A stream that is resumed within a large transaction of release 0.1.0 passes a commit whose chunks had an unknown
column, and fails at one that has renamed only another table. An uninterrupted stream does the opposite.

Cause: the resume token had neither has_unknown_rows nor the keyspaces of the printed chunks.
"""
from follower_support import list_tokens, read_stream
from recovery_support import EXECUTABLE, check_equal, exit_with_result, found_old_group, open_group, restart_with_executable

for definition, must_fail in [("ALTER TABLE postings ADD fee int DEFAULT 7", True), ("ALTER TABLE unrelated RENAME TO renamed", False)]:
    with open_group(0) as group:
        node, = found_old_group(group, 1)
        group.commit_sql("CREATE TABLE postings (id int PRIMARY KEY, content text); CREATE TABLE unrelated (id int)")
        group.commit_sql(f"""BEGIN; {definition}; INSERT INTO postings SELECT n, repeat(md5(n::text), 3000) FROM generate_series(1, 40) n;
            PREPARE TRANSACTION 'load'""")
        group.commit_sql("COMMIT PREPARED 'load'")
        restart_with_executable(group, node, EXECUTABLE)
        lines, error_text = read_stream(group)
        check_equal(f"{definition}: the uninterrupted stream fails", "release 0.1.0" in error_text if must_fail else bool(error_text), must_fail)
        first_chunk_position = [line["type"] for line in lines].index("chunk")
        for position, token in list_tokens(lines):
            if position > first_chunk_position:
                check_equal(f"{definition}: error after position={position}", read_stream(group, "--resume", token)[1], error_text)
exit_with_result()
