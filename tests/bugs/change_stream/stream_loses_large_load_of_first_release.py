# flags: long 0.1.0 0.3.0
"""During an upgrade from 0.1.0, the new `log dump --follow` on an upgraded replica prints the rows of a large
transaction that creates or truncates its table as keyspace_<number>, and those of one that renames it under the old
name. The command continues, so the consumer lacks the rows.

Cause: the chunks of 0.1.0 have no schema_mutations, on which RecordFormatter::AppendRows
(src/server/change_stream/record_formatter.cc) relies.
The follower must fail before the first such chunk. --control commits the DDL before the rows.
"""
import json
import subprocess

from recovery_support import (EXECUTABLE, IS_CONTROL, RELEASE_3_EXECUTABLE, check_equal, exit_with_result,
                              found_old_group, open_group, require_result, restart_with_executable,
                              wait_until)

ROW_COUNT = 40
CASES = {"created": "CREATE TABLE created (id int PRIMARY KEY, content text)", "truncated": "TRUNCATE truncated",
         "renamed": "ALTER TABLE staging RENAME TO renamed"}
with open_group(0) as group:
    nodes = found_old_group(group, 3)
    replica = next(node for node in nodes if node is not group.find_primary())
    restart_with_executable(group, replica, RELEASE_3_EXECUTABLE)
    group.commit_sql("CREATE TABLE truncated (id int PRIMARY KEY, content text); CREATE TABLE staging (id int PRIMARY KEY, content text)")
    path = group.root / "stream"
    with open(path, "w") as output:
        follower = subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--peer", replica.peer_address,
                                     "--credentials", group.credentials_path], stdout=output, stderr=subprocess.PIPE, text=True)
    try:
        require_result(wait_until(lambda: "staging" in path.read_text()), "the stream does not start")
        for table, definition in CASES.items():
            insertion = f"INSERT INTO {table} SELECT n, repeat(md5(n::text), 3000) FROM generate_series(1, {ROW_COUNT}) n"
            for statement in [definition, insertion] if IS_CONTROL else [f"BEGIN; {definition}; {insertion}; COMMIT"]:
                group.commit_sql(statement)
        group.commit_sql("CREATE TABLE end_marker (id int)")
        require_result(wait_until(lambda: "end_marker" in path.read_text() or follower.poll()), "the stream does not end")
        exit_code = follower.poll()
    finally:
        follower.kill()
        error_text = follower.communicate()[1]
    tables = [row["table"] for text in path.read_text().split("\n")[:-1] for row in json.loads(text)["rows"] if row["table"] != "pg_catalog"
              and row["operation"] == "put"]
    if not IS_CONTROL:
        check_equal("exit code, and the error names the cause", (exit_code, "rows without a table definition" in error_text), (1, True))
        check_equal("tables of the printed rows", tables, [])
    else:
        check_equal("row count by table", {table: tables.count(table) for table in sorted(set(tables))}, dict.fromkeys(sorted(CASES), ROW_COUNT))
exit_with_result()
