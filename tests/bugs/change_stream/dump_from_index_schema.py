"""`log dump --data-dir --from-index` of a running node must use the names that were current at each entry."""
import json

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command

with open_group(22090) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    execute_sql(connection, "INSERT INTO accounts VALUES (1, 10)")
    index = execute_sql(connection, "SELECT tallydb_last_commit_index()")[0][0]
    for node_index in range(4):
        execute_sql(group.connect(node_index), "SELECT tallydb_wait_for_index(%s)", [index])
        result = run_command("log", "dump", "--json", "--data-dir", group.get_node_directory(node_index), "--from-index", index)
        check_equal(f"node{node_index} (primary is node{group.get_primary_index()})", json.loads(result.stdout.splitlines()[0])["rows"],
                    [{"table": "accounts", "operation": "put", "values": {"id": "1", "balance": "10"}}])
exit_with_result()
