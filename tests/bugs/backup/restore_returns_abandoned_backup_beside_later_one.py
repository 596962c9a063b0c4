"""After a return to a volume snapshot, `restore` of a second repository exits with 0 and the abandoned history, beside a later backup of the current one.

The group has no archive, and the repositories `daily` and `weekly` in one directory. Only `daily` has had a backup since the return.

Promise (backup.md, "Later commits"): if another repository in the same parent directory "has a later backup ... than the result, the command fails".
Cause: FoundRepository::FindLaterIndex (src/backup/repository_search.cc) counts an end with a later time and a lower index only if the restored
archives have a checksum for that index. Without an archive, or after `repository expire`, they have none.
--control commits enough after the return that the later backup also has the higher index.
"""
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group() as group:
    group.found_group(1)
    [node] = group.nodes
    group.execute_sql("CREATE TABLE payments (history text)")
    node.stop_server(signal.SIGTERM)
    snapshot_path = node.copy_directory()
    node.start_server()
    for _ in range(30):
        group.execute_sql("INSERT INTO payments VALUES ('abandoned')")
    run_tallydb("backup", "--data-dir", node.directory, "--repository", group.root / "weekly")
    node.stop_server()
    node.restore_directory(snapshot_path)
    node.confirm_directory()
    node.start_server()
    for _ in range(60 if IS_CONTROL else 10):
        group.execute_sql("INSERT INTO payments VALUES ('current')")
    print(run_tallydb("backup", "--data-dir", node.directory, "--repository", group.root / "daily").output)
    node.stop_server()
    result, restored_node = group.restore_node(group.root / "weekly")
    print(result.output)
    exit_with_verdict(restored_node and f"restore exited with 0, and has {restored_node.query_rows('SELECT history, count(*) FROM payments GROUP BY 1')}")
