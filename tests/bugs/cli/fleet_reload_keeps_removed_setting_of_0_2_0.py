# flags: open long 0.2.0
"""In a fleet that release 0.2.0 created, `fleet reload` lists a setting that was deleted from the topology, but keeps it in force.

Promise (fleet.md): the command removes a setting that the topology no longer has.
Cause: that release did not mark its lines, so they equal those of the operator. --control creates the fleet with the current release.
"""
import runpy
import sys

sys.argv.append("--requires-removal")
runpy.run_module("upgraded_fleet_keeps_removed_setting")
