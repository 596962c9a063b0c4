"""`log dump --data-dir` on a recently promoted node prints a row with later column names, or as keyspace_<number>,
and exits with 0.

Cause: DumpFiles (src/cli/log_command.cc) loads the definitions from the engine's files. A read-only open replays the
write-ahead log, which has the DDL of the primary but not that which the node applied as a replica. So the snapshot has
the later definitions without the history rows of the earlier DDL.
--control runs all DDL after the promotion.
"""
import json
import signal

from recovery_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, run_command

with open_group(3) as group:
    group.commit_sql("CREATE TABLE postings (id int PRIMARY KEY, debit int, credit int); CREATE TABLE holds (id int PRIMARY KEY)")
    node = next(node for node in group.nodes if node is not group.find_primary())
    index = execute_sql(group.connect(), "SELECT tallydb_applied_index()")[0][0]
    node.query_rows(f"SELECT tallydb_wait_for_index({index})")
    node.stop_server(signal.SIGTERM)  # Flushes the engine, as the periodic sync does.
    node.start_server()
    group.wait_for_nodes([node])
    if IS_CONTROL:
        group.promote_node(node)
    connection = group.connect()
    execute_sql(connection, "INSERT INTO postings VALUES (1, 10, 0); INSERT INTO holds VALUES (1)")
    (index,), = execute_sql(connection, "SELECT tallydb_last_commit_index()")
    execute_sql(connection, """TRUNCATE holds; ALTER TABLE postings RENAME debit TO swapped;
        ALTER TABLE postings RENAME credit TO debit; ALTER TABLE postings RENAME swapped TO credit""")
    if not IS_CONTROL:
        group.promote_node(node)
    group.commit_sql("ALTER TABLE postings ADD note text; ALTER TABLE holds ADD note text")
    output = run_command("log", "dump", "--json", "--from-index", index, "--data-dir", node.directory).stdout
    rows = require_result(json.loads(output.splitlines()[0])["rows"], "the first line has no rows")
    check_equal("rows of the INSERT statements", [(row["table"], row["values"]) for row in rows],
                [("postings", {"id": "1", "debit": "10", "credit": "0"}), ("holds", {"id": "1"})])
exit_with_result()
