# flags: open long
"""An only voter without a state directory returns to a copy, and is confirmed. `force-new-group` later refuses it because of a backup of the
abandoned history.

Promise (backup.md, "Later commits"): a history that the group has abandoned by `member confirm` does not count.
Cause: CommitRecord::StartGeneration raises the directory's generation only if it has a commit record. --control has a state directory.
"""
import os
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb

with open_operated_group() as group:
    os.environ["XDG_STATE_HOME"] = str(group.root / "state") if IS_CONTROL else "relative"
    group.found_group(1)
    [node] = group.nodes
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    run_tallydb("backup", "--data-dir", node.directory, "--repository", group.root / "daily")
    node.stop_server(signal.SIGTERM)
    copy_path = node.copy_directory()
    node.start_server()
    for _ in range(20):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    run_tallydb("backup", "--data-dir", node.directory, "--repository", group.root / "daily")
    node.stop_server(signal.SIGTERM)
    node.restore_directory(copy_path)
    node.confirm_directory()
    node.start_server()
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    node.stop_server(signal.SIGTERM)
    result = run_tallydb("force-new-group", "--data-dir", node.directory, "--confirm", check=False)
    require_result(result.returncode == 0 or "--accept-missing-commits" in result.output, result.output)
    exit_with_verdict(result.returncode != 0 and f"force-new-group refuses: {result.output}")
