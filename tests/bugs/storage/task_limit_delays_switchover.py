# flags: long
"""`reload` and `promote` time out if the primary's control group has reached its task limit, and take effect when the limit ends.

Cause: the executors of AdminService start their thread at the first request, which stays queued until that succeeds.
--control sets no limit. Needs root and the pids controller.
"""
import time
import uuid

from audit_support import check_equal, exit_with_result, open_group, run_command
from storage_support import IS_CONTROL, find_own_control_group

control_group = find_own_control_group() / f"tallydb-test-{uuid.uuid4()}"
control_group.mkdir()
try:
    with open_group(15600, 4, ["memory_budget_mb=128", "sql_thread_count=2"]) as group:
        primary_index = group.get_primary_index()
        successor_index = (primary_index + 1) % 4
        (control_group / "cgroup.procs").write_text(str(group.get_pid(primary_index)))
        if not IS_CONTROL:
            (control_group / "pids.max").write_text("1")
        result = run_command("reload", "--data-dir", group.get_node_directory(primary_index), check=False)
        check_equal(f"exit code of reload, stderr={result.stderr!r}", result.returncode, 0)
        result = run_command("promote", "--data-dir", group.get_node_directory(successor_index), check=False)
        (control_group / "pids.max").write_text("max")
        time.sleep(2)
        check_equal(f"exit code of promote and the primary's index, stderr={result.stderr!r}",
                    (result.returncode, group.get_primary_index()), (0, successor_index))
finally:
    control_group.rmdir()
exit_with_result()
