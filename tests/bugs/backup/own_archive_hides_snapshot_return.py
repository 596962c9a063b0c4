# flags: long
"""With an archive on each node's own volume, a return to a volume snapshot goes unnoticed, and `restore` returns the abandoned history.

Cause: the archive returns with the node, so the archiver finds no divergence. RestoreEngine (src/backup/restore.cc) ends at the higher
of the archive's end and the newest backup, and compares their histories only if the archive reaches the backup. It ignores that the
archive's entries and progress record are later than the backup, but have lower indexes. --control keeps the archive off the volume.
"""
import signal
import time

from recovery_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group,
                              query_restored_copy, run_command)

with open_group(0) as group:
    repository = group.root / "repository"
    group.settings.append(f"log_archive_directory={group.root / 'archive' if IS_CONTROL else 'archive'}")
    group.found_group(nodes := [group.create_node() for _ in range(4)])

    def restart_group(change_node):
        for node in nodes:
            node.stop_server(signal.SIGINT)
        for node in nodes:
            change_node(node)
            node.start_server()

    def commit_payments(count, history):
        connection = group.connect(nodes)
        for payment_id in range(count):
            execute_sql(connection, f"INSERT INTO payments VALUES ({payment_id}, '{history}')")

    group.commit_sql("CREATE TABLE payments (id int PRIMARY KEY, history text)")
    snapshots = {}
    restart_group(lambda node: snapshots.update({node: node.copy_directory()}))
    commit_payments(200, "abandoned")
    run_command("backup", "--data-dir", group.find_primary().directory, "--repository", repository)
    restart_group(lambda node: node.restore_directory(snapshots[node]))
    commit_payments(20, "current")
    time.sleep(8)
    print({name: value for name, value in nodes[0].get_metrics().items() if "archive" in name})
    print("repository verify:", run_command("repository", "verify", "--repository", repository, check=False).stdout.strip())
    rows = query_restored_copy(group, repository, "SELECT history, count(*) FROM payments GROUP BY 1")
    if rows is not None:
        check_equal("payments after a restore with exit code 0", rows, [("current", 20)])
exit_with_result()
