# flags: long
"""`member add` on an erased voter prevents its vote during the seed, so that the failure of one more voter stops all commits.

An erased node that joins at its old address votes within seconds. If the operator also runs `member add`, as after every other `init --join`,
it stays `joining` until the seed has ended, which takes hours for a large database.

Promise O134 and replication.md: a replacement votes before its seed ends if its predecessor is down.
Cause: the request of `member add` has no predecessor_id, and MakeMembershipWith (src/replication/membership/membership_change.cc) overwrites
the one that InheritMemberRole has set. CanVoteDuringSeed needs it, although MakePromotion also finds the predecessor by its address.
--control omits `member add`.
"""
import shutil
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, start_tallydb, wait_until

with open_operated_group("log_retention_seconds=1", "engine_sync_interval_ms=300", "seed_rate_mb_per_second=1") as group:
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY, document text)")
    for _ in range(24):
        group.execute_sql("INSERT INTO payments (document) SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 32768)")
    primary = group.get_primary()
    erased_node, failed_node, _ = [node for node in group.nodes if node is not primary]
    require_result(wait_until(lambda: all(report["first_log_index"] > 1 for report in group.get_status(primary)["nodes"])), "no purge")

    def get_member_roles():
        report = next(report for report in group.get_status(primary)["nodes"] if report.get("peer_address") == primary.peer_address)
        return [member["role"] for member in report["members"] if member["peer_address"] == erased_node.peer_address]

    erased_node.stop_server()
    shutil.rmtree(erased_node.directory)
    erased_node.initialize_joining_node([primary])
    erased_node.start_server()
    command = None if IS_CONTROL else start_tallydb("member", "add", "--data-dir", erased_node.directory)
    time.sleep(6)
    roles = get_member_roles()
    failed_node.stop_server()
    time.sleep(2)
    has_committed = wait_until(lambda: primary.query_rows("INSERT INTO payments DEFAULT VALUES"), 4)
    require_result("installed a seed" not in erased_node.log_path.read_text(), "the seed has ended")
    if command:
        command.kill()
    exit_with_verdict(not has_committed and f"three of four nodes run, but nothing commits; roles at the erased node's address: {roles}")
