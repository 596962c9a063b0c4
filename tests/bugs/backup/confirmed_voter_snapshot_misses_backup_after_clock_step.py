# flags: long
"""As only_voter_snapshot_misses_backup_after_clock_step, but the voter has been confirmed while its clock was ahead. So the time of that
confirmation is later than that of the missing backup too.

Promise (backup.md, "Later commits"): the command fails while a repository that it can read has a later backup.
--control omits the clock step.
"""
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb
from support.clock_offsets import ClockOffsets

with open_operated_group() as group:
    offsets = ClockOffsets(group.root)
    offsets.set_offsets([0 if IS_CONTROL else 3600])
    group.found_group(1)
    [node] = group.nodes
    node.stop_server(signal.SIGTERM)
    node.confirm_directory()
    node.command_prefix = ["env", *(f"{name}={offsets.environment[name]}" for name in ("LD_PRELOAD", "CLOCK_OFFSET_PATH"))]
    node.start_server()
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
    run_tallydb("backup", "--data-dir", node.directory, "--repository", group.root / "daily")
    # A restart would begin a higher epoch, which the command recognizes as later.
    node.send_signal(signal.SIGSTOP)
    snapshot_path = node.copy_directory()
    node.send_signal(signal.SIGCONT)
    offsets.set_offsets([0])
    group.execute_sql("INSERT INTO payments SELECT generate_series(2, 10)")
    run_tallydb("backup", "--data-dir", node.directory, "--repository", group.root / "daily")
    node.stop_server()
    node.restore_directory(snapshot_path)

    result = run_tallydb("force-new-group", "--data-dir", node.directory, "--confirm", check=False)
    if result.returncode != 0:
        require_result("--accept-missing-commits" in result.output, f"force-new-group fails for another reason: {result.output}")
        exit_with_verdict(None)
    node.start_server()
    [(payment_count,)] = group.execute_sql("SELECT count(*) FROM payments")
    exit_with_verdict(int(payment_count) != 10 and f"force-new-group exits with 0 and {payment_count} of 10 payments")
