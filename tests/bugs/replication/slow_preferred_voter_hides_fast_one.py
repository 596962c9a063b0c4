# flags: long
"""A preferred voter with a slow disk prevents the handover to another, healthy preferred voter.

Trigger: preferred_primaries lists two voters. Each sync of one takes 100 ms, and a third node is the
primary. docs/configuration.md promises a handover after ten election timeouts. None happens.

Cause: PreferredPrimaryMonitor::PollReplicas (src/server/preferred_primary.cc) selects the first preferred
member for which CanTakeOver holds, and tests has_acceptable_delay only afterwards. It selects the same
member again in each cycle.

--control delays the syncs of the later member instead.
"""
from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_command, wait_until

with open_group(0, ["election_timeout_ms=500"]) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes[2:]:
        node.mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(nodes[0])
    member_addresses = [member["peer_address"] for member in group.get_primary_report(nodes[0])["members"]]
    slow_node, fast_node = sorted(nodes[2:], key=lambda node: member_addresses.index(node.peer_address),
                                  reverse=IS_CONTROL)
    slow_node.disk.send_command("add_rule", action="delay", delay_ms=100, operations=["sync"], pattern="*")
    for node in nodes:
        node.update_settings(preferred_primaries=[fast_node.peer_address, slow_node.peer_address])
        run_command("reload", "--data-dir", node.directory)
    check_equal("the healthy preferred voter is the primary within 60 election timeouts",
                bool(wait_until(lambda: group.find_primary() is fast_node, 30)), True)
exit_with_result()
