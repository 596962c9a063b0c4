# flags: open long
"""Three voters that have all changed address elect no primary if one has lost its vote."""
import runpy
import sys

sys.argv += ["--vote", "--three-voters"]
runpy.run_module("damaged_voter_blocks_moved_group")
