"""Runs a reproduction on a group that release 0.4.0 has founded, and whose upgrade is not finalized. --control finalizes it."""
import os
import runpy
import signal
from unittest import mock

import consensus_support
import leads_zone_support
import zones_support
from consensus_support import EXECUTABLE, IS_CONTROL, Group, require_result, wait_until


def add_upgrade(found_group):
    """Returns a function that calls `found_group` with release 0.4.0, and then restarts every node with this release."""
    def found_and_upgrade_group(group, *arguments, **options):
        for node in group.nodes:
            node.executable = os.environ["TALLYDB_0_4_0"]
        found_group(group, *arguments, **options)
        for node in group.nodes:
            node.stop_server(signal.SIGTERM)
            node.executable = EXECUTABLE
        for node in group.nodes:
            node.start_server()
        founder = group.nodes[0]
        group.wait_for_nodes([founder])
        group.promote_node(founder)
        require_result(wait_until(lambda: (zones_support.get_node_report(group, founder) or {}).get("reduced_tolerance_causes") == []),
                       "the upgraded group has a reduced tolerance")
        if IS_CONTROL:
            group.run_administration(founder, "upgrade", "finalize")
    return found_and_upgrade_group


def run_before_finalization(script_name):
    """The script keeps its own trigger, also with --control."""
    with (mock.patch.object(consensus_support, "IS_CONTROL", False),
          mock.patch.object(Group, "found_group", add_upgrade(Group.found_group)),
          mock.patch.object(zones_support, "found_zone_group", add_upgrade(zones_support.found_zone_group)),
          mock.patch.object(leads_zone_support, "found_six_voters", add_upgrade(leads_zone_support.found_six_voters))):
        runpy.run_module(script_name)
