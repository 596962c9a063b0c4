# flags: long 0.1.0 0.3.0
"""A follower that has failed at a large transaction with DDL of release 0.1.0 must deliver the right rows after
--resume, also if that transaction was rolled back. Only a rename must fail again.

Cause: the chunks of 0.1.0 have no schema_mutations, and the follower printed them with the definitions before the DDL.
"""
import json
import subprocess

from recovery_support import (EXECUTABLE, RELEASE_3_EXECUTABLE, check_equal, exit_with_result,
                              found_old_group, open_group, require_result, restart_with_executable,
                              wait_until)

ROW_COUNT = 40
# The table, its DDL, the decision, and the expected columns; None if the resumed follower must fail.
CASES = [
    ("plain", "CREATE TABLE unrelated (id int)", "COMMIT", ["id", "content"]),
    ("created", "CREATE TABLE created (id int PRIMARY KEY, content text)", "COMMIT", ["id", "content"]),
    ("truncated", "TRUNCATE truncated", "COMMIT", ["id", "content"]),
    ("extended", "ALTER TABLE extended ADD fee int DEFAULT 7", "COMMIT", ["id", "content", "fee"]),
    ("indexed", "CREATE INDEX ON indexed (id)", "COMMIT", ["id", "content"]),
    ("canceled", "CREATE TABLE canceled (id int PRIMARY KEY, content text)", "ROLLBACK", []),
    ("renamed", "ALTER TABLE staging RENAME TO renamed", "COMMIT", None),
]


def read_lines(path):
    return [json.loads(text) for text in path.read_text().split("\n")[:-1]]


def start_follower(path, *arguments):
    with open(path, "w") as output, open(path.with_suffix(".stderr"), "w") as error_output:
        return subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--peer", replica.peer_address,
                                 "--credentials", group.credentials_path, *arguments], stdout=output, stderr=error_output)


def has_started(path):
    group.commit_sql("DELETE FROM plain WHERE id = 0; INSERT INTO plain VALUES (0)")
    return bool(read_lines(path))


def has_reached_marker(follower, path, marker):
    """Returns False if the follower fails before the table marker. Ends the follower."""
    require_result(wait_until(lambda: marker in path.read_text() or follower.poll()), "the stream does not end")
    follower.kill()
    follower.wait()
    if marker in path.read_text():
        return True
    check_equal(f"{marker}: exit code, and the error names the release",
                (follower.returncode, "release 0.1.0" in path.with_suffix(".stderr").read_text()), (1, True))
    return False


with open_group(0) as group:
    nodes = found_old_group(group, 3)
    replica = next(node for node in nodes if node is not group.find_primary())
    restart_with_executable(group, replica, RELEASE_3_EXECUTABLE)
    for table in ("plain", "truncated", "extended", "indexed", "staging"):
        group.commit_sql(f"CREATE TABLE {table} (id int PRIMARY KEY, content text)")
    path = group.root / "stream"
    for table, definition, decision, expected_columns in CASES:
        follower = start_follower(path, "--from-now")
        require_result(wait_until(lambda: has_started(path)), "the stream does not start")
        insertion = f"INSERT INTO {table} SELECT n, repeat(md5(n::text), 3000) FROM generate_series(1, {ROW_COUNT}) n"
        if decision == "COMMIT":
            group.commit_sql(f"BEGIN; {definition}; {insertion}; COMMIT")
        else:
            group.commit_sql(f"BEGIN; {definition}; {insertion}; PREPARE TRANSACTION 'load'")
            group.commit_sql("ROLLBACK PREPARED 'load'")
        marker = f"marker_{table}"
        group.commit_sql(f"CREATE TABLE {marker} (id int)")
        require_result(wait_until(lambda: replica.query_rows(f"SELECT FROM pg_class WHERE relname = '{marker}'")), "the replica lags")
        is_complete = has_reached_marker(follower, path, marker)
        lines = read_lines(path)
        check_equal(f"{table}: the first follower passes only DDL on another table", is_complete, table == "plain")
        if not is_complete:
            position = max(position for position, line in enumerate(lines) if "resume_token" in line)
            is_complete = has_reached_marker(start_follower(path, "--resume", lines[position]["resume_token"]), path, marker)
            lines = lines[:position] + read_lines(path)
        check_equal(f"{table}: the stream is complete", is_complete, expected_columns is not None)
        committed_ids = {line.get("large_write_id") for line in lines if line["type"].startswith("commit")}
        rows = [(row["table"], list(row["values"])) for line in lines if line["type"] == "chunk" and line["large_write_id"] in committed_ids
                for row in line["rows"] if row["operation"] == "put"]
        check_equal(f"{table}: committed rows", rows, [(table, expected_columns)] * ROW_COUNT if expected_columns else [])
exit_with_result()
