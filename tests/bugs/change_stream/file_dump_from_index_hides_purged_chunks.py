"""`log dump --data-dir --from-index N` prints the commit of a large transaction whose chunks were purged with no rows
and without `is_incomplete`. The same dump without --from-index, and a dump of the archive, have that field.

Cause: DumpFiles (src/cli/log_command.cc) passes is_resumed=true for any --from-index.
--control omits --from-index.
"""
import json

from recovery_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, run_command, wait_until

with open_group(1, ["log_segment_size_mb=1", "log_retention_size_mb=2"]) as group:
    connection, directory = group.connect(), group.nodes[0].directory
    execute_sql(connection, "CREATE TABLE postings (id int PRIMARY KEY, content text); CREATE TABLE filler (content text)")
    execute_sql(connection, """BEGIN; INSERT INTO postings SELECT n, repeat(md5(n::text), 3000) FROM generate_series(1, 40) n;
        PREPARE TRANSACTION 'load'""")
    (prepare_index,), = execute_sql(connection, "SELECT tallydb_applied_index()")

    def is_prepare_purged():
        execute_sql(connection, "INSERT INTO filler SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 10000)")
        return "was purged" in run_command("log", "dump", "--data-dir", directory, "--from-index", prepare_index, check=False).stderr

    require_result(wait_until(is_prepare_purged), "the prepare is not purged")
    execute_sql(connection, "COMMIT PREPARED 'load'")
    (index,), = execute_sql(connection, "SELECT tallydb_last_commit_index()")
    output = run_command("log", "dump", "--json", "--data-dir", directory, *([] if IS_CONTROL else ["--from-index", index])).stdout
    lines = [line for line in map(json.loads, output.splitlines()) if "large_write_id" in line]
    row_count = sum(len(line["rows"]) for line in lines)
    check_equal(f"row_count={row_count} is 40, or the commit has is_incomplete", row_count == 40 or "is_incomplete" in lines[-1], True)
exit_with_result()
