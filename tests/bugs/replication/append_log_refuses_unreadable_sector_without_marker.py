# flags: long 0.2.0
"""`force-new-group --append-log` refuses a source without an end marker that has one unreadable sector,
although the other survivor holds that entry. The runbook "Lost majority" says that the command succeeds.

Trigger: release 0.2.0 wrote the source's log, or log/end_marker is lost.
Cause: ScanSegment (src/log/log_recovery.cc) returns the masked read error even if valid batches follow the
sector, which proves that it holds no later entry. --control overwrites the same sector with zeros instead.
"""
import os

from consensus_support import (IS_CONTROL, check_equal, commit_payment, create_payments_table,
                               exit_with_result, open_group, read_payment_notes, require_result, run_command,
                               wait_until)

with open_group(0) as group:
    source, founder, _ = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    source.mount_faulty_disk()
    group.found_group(nodes)
    create_payments_table(group)
    group.promote_node(source)
    commit_payment(group, "shared")
    require_result(wait_until(lambda: founder.query_rows("SELECT count(*) FROM filler") == [(3,)]),
                   "the founder lacks the shared entries")
    founder.stop_server()
    commit_payment(group, "later")
    for node in nodes:
        node.stop_server()
    with max(source.directory.glob("log/*.log")).open("r+b") as segment:
        offset = segment.read().index(b"shared") // 512 * 512
        if IS_CONTROL:
            os.pwrite(segment.fileno(), bytes(512), offset)
        else:
            source.disk.send_command("make_unreadable", inode_number=os.fstat(segment.fileno()).st_ino,
                                     begin=offset, end=offset + 512)

    result = run_command("force-new-group", "--data-dir", founder.directory, "--confirm",
                         "--append-log", source.directory, "--accept-missing-end-marker", check=False)
    check_equal("result of force-new-group", (result.returncode, result.stderr), (0, ""))
    if result.returncode == 0:
        founder.executable = os.environ["TALLYDB"]
        founder.start_server()
        check_equal("payments of the new group", read_payment_notes(founder), ["later", "shared"])
exit_with_result()
