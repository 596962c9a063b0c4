# flags: long
"""`backup` times out if the node's control group has reached its task limit.

Cause: the executors that serve a backup start their threads at the first request.
--control sets no limit. Needs root and the pids controller.
"""
import uuid

from audit_support import check_equal, exit_with_result, open_group, run_command
from storage_support import IS_CONTROL, find_own_control_group

control_group = find_own_control_group() / f"tallydb-test-{uuid.uuid4()}"
control_group.mkdir()
try:
    with open_group(15600, 1, ["memory_budget_mb=128", "sql_thread_count=2"]) as group:
        (control_group / "cgroup.procs").write_text(str(group.get_pid(0)))
        if not IS_CONTROL:
            (control_group / "pids.max").write_text("1")
        result = run_command("backup", "--dir", group.directory, "--repository", group.root / "repository",
                             check=False, timeout_seconds=400)
        (control_group / "pids.max").write_text("max")
        check_equal(f"exit code of backup, stderr={result.stderr!r}", result.returncode, 0)
finally:
    control_group.rmdir()
exit_with_result()
