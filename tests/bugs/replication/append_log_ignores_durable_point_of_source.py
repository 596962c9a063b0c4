# flags: long 0.2.0
"""`force-new-group --append-log` exits with 0 without an acknowledged commit, although the durable point of
the source, of release 0.2.0, proves that its log has lost that entry. The source's engine has the row.

Trigger: the last 4 KiB of the source's log read as zeros. --control omits that.
Cause: AppendSurvivorLog (src/server/forced_group.cc) does not read the durable_point of the source.
"""
import os
import time

from consensus_support import (IS_CONTROL, check_equal, create_payments_table, exit_with_result, open_group,
                               read_payment_notes, require_result, run_command)

with open_group(0, ["engine_sync_interval_ms=100"]) as group:
    source, founder, _ = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_payments_table(group)
    group.promote_node(source)
    founder.stop_server()
    for note in ("first payment", "last payment"):
        group.commit_sql(f"INSERT INTO payments VALUES ('{note}')")
    time.sleep(2)  # The source stores its durable point.
    for node in nodes:
        node.stop_server()
    if not IS_CONTROL:
        with max(source.directory.glob("log/*.log")).open("r+b") as segment:
            os.pwrite(segment.fileno(), bytes(4096), segment.read().index(b"last payment") // 512 * 512)
        inspection = run_command("force-new-group", "--data-dir", source.directory, check=False)
        require_result("the engine needs entries" in inspection.stderr, "the durable point is not current")

    result = run_command("force-new-group", "--data-dir", founder.directory, "--confirm",
                         "--append-log", source.directory, "--accept-missing-end-marker", check=False)
    print(result.stdout, result.stderr)
    check_equal("exit code of force-new-group", result.returncode, 0 if IS_CONTROL else 1)
    check_equal("the error names the durable point", "has committed epoch" in result.stderr, not IS_CONTROL)
    if result.returncode == 0:
        founder.executable = os.environ["TALLYDB"]
        founder.start_server()
        check_equal("payments of the new group", read_payment_notes(founder),
                    ["first payment", "last payment"])
exit_with_result()
