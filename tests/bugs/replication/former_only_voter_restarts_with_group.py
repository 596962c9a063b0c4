# flags: long
"""A copy of a former only voter elects itself although the other members restart with it."""
import runpy
import sys

sys.argv += ["--control"]
runpy.run_module("readmission_drops_only_voter_record")
