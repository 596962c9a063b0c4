"""`tallydb status` reports the tolerance of an old disk, although a copy from when a node was the only voter can elect itself.

With --control, the group is founded with two voters.
"""
from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until


def get_settled_report():
    report = group.get_primary_report(founder)
    return report if report and (report["tolerates_old_disk"] or "only voter" in report["old_disk_risk"]) else None


with open_group(2 if IS_CONTROL else 1) as group:
    founder = group.nodes[0]
    if not IS_CONTROL:
        group.add_node(founder)
    group.run_administration(founder, "member", "add")
    has_tolerance = require_result(wait_until(get_settled_report), "a voter has not caught up")["tolerates_old_disk"]
    check_equal("tolerates_old_disk before the operator's assertion", has_tolerance, IS_CONTROL)
    if not has_tolerance:
        group.run_administration(founder, "member", "add", "--old-copies-deleted")
        check_equal("tolerates_old_disk after it", group.wait_for_old_disk_tolerance(founder), True)
exit_with_result()
