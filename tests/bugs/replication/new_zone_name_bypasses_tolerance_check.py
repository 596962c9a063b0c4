# flags: open
"""In a group that already has a critical zone, a change that uses a new zone name can end all tolerance of zones (C104).

Four voters in the zones a, a, b and c survive the loss of b or c. `member set-zones` puts the last two into zone x, after which the group
survives no zone. The command needs no --accept-reduced-tolerance, although it refuses the same layout with the name b.
Cause: CheckZoneLayoutChange (failure_tolerance.cc) refuses a critical zone only if that name was tolerated before. --control uses b.
"""
from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, run_command, wait_until
from zones_support import get_node_report

with open_group(4, assigns_group_ids=False) as group:
    primary = group.find_primary()

    def set_zones(zones, *options):
        assignments = [f"{node.peer_address}={zone}" for node, zone in zip(group.nodes, zones)]
        return run_command("member", "set-zones", "--data-dir", primary.directory, *assignments, *options, check=False)

    set_zones("aabc", "--accept-reduced-tolerance")
    require_result(wait_until(lambda: get_node_report(group, primary)["tolerated_zones"] == ["b", "c"]), "the first layout is missing")
    result = set_zones("aabb" if IS_CONTROL else "aaxx")
    print(result.stdout, result.stderr, group.get_status_text(primary), sep="\n")
    check_equal("the change is refused", result.returncode != 0, True)
exit_with_result()
