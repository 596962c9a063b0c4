# flags: long
"""A voter of four has once been confirmed, and is backed up while the clock is an hour ahead. It then returns to an earlier snapshot and catches up, the clock
is corrected, and its next backup goes to another repository. `restore` of the older repository exits with 0, and omits the later commits.

Promise (backup.md, "Later commits"): restore fails while a readable repository has a later backup. A generation counts only for
`force-new-group` on an only voter.
Cause: GetHistoryEnd(BackupDescription) also gives restore's own end a source, and a voter that rejoins from a snapshot keeps that snapshot's generation.
--control omits `member confirm`.
"""
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until
from support.clock_offsets import ClockOffsets


def back_up(group, node, repository_name, payment_count):
    require_result(wait_until(lambda: int(node.query_rows("SELECT count(*) FROM payments")[0][0]) == payment_count), "the node lags")
    run_tallydb("backup", "--data-dir", node.directory, "--repository", group.root / repository_name)


with open_operated_group() as group:
    offsets = ClockOffsets(group.root)
    offsets.set_offsets([3600])
    group.found_group(4)
    for node in group.nodes:
        node.stop_server(signal.SIGTERM)
    source = group.nodes[-1]
    snapshot_path = source.copy_directory()
    if not IS_CONTROL:
        source.confirm_directory()
    for node in group.nodes:
        node.command_prefix = ["env", *(f"{name}={offsets.environment[name]}" for name in ("LD_PRELOAD", "CLOCK_OFFSET_PATH"))]
        node.start_server()
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
    back_up(group, source, "weekly", 1)
    source.stop_server()
    source.restore_directory(snapshot_path)
    source.start_server()
    offsets.set_offsets([0])
    group.execute_sql("INSERT INTO payments SELECT generate_series(2, 10)")
    back_up(group, source, "daily", 10)
    group.kill_nodes()

    result, restored = group.restore_node(group.root / "weekly")
    require_result(restored or "--accept-missing-commits" in result.output, f"restore fails for another reason: {result.output}")
    exit_with_verdict(restored and f"restore exits with 0 and {restored.query_rows('SELECT count(*) FROM payments')[0][0]} of 10 payments")
