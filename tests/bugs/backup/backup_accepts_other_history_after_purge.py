"""After a return to a volume snapshot, `backup` accepts the old repository once the node has purged the index of the newest backup.

Cause: CheckNodeContinuesBackups (src/backup/backup.cc) returns OK if FetchEntry finds the entry purged, which by default takes five
minutes. It does not consult the backup registry, which returned with the snapshot and lacks the newest backup. The repository then
lists and verifies backups of both histories, and the state "before index N" of the current history is a state of the abandoned one.
The group has no archive. --control keeps the log, and `backup` refuses.
"""
import json
import signal

from recovery_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group,
                              query_restored_copy, require_result, run_command, wait_until)

with open_group(1, ["log_segment_size_mb=1", "engine_sync_interval_ms=200", f"log_retention_seconds={300 if IS_CONTROL else 1}"]) as group:
    node, repository = group.nodes[0], group.root / "repository"

    def commit_payments(count, history):
        connection = group.connect([node])
        for payment_id in range(count):
            execute_sql(connection, f"INSERT INTO payments VALUES ({payment_id}, '{history}', repeat('x', 50000))")

    group.commit_sql("CREATE TABLE payments (id int PRIMARY KEY, history text, body text)")
    node.stop_server(signal.SIGTERM)
    snapshot = node.copy_directory()
    node.start_server()
    commit_payments(20, "abandoned")
    index = json.loads(run_command("backup", "--data-dir", node.directory, "--repository", repository, "--json").stdout)["index"]
    node.stop_server(signal.SIGTERM)
    node.restore_directory(snapshot)
    node.confirm_directory()
    node.start_server()
    commit_payments(100, "current")
    require_result(IS_CONTROL or wait_until(lambda: node.get_metrics()['log_index{position="first"}'] > index), "the log was not purged")
    result = run_command("backup", "--data-dir", node.directory, "--repository", repository, check=False)
    print("repository verify:", run_command("repository", "verify", "--repository", repository, check=False).stdout.strip())
    print("the first backup:", query_restored_copy(group, repository, "SELECT history, count(*) FROM payments GROUP BY 1", "--to-index", index))
    check_equal("exit code of a backup of another history", result.returncode, 1)
exit_with_result()
