# flags: long
"""The last other engine stays although the volume has no space for a new log."""
import runpy
import sys

sys.argv += ["--low-space"]
runpy.run_module("primary_loss_during_seed_leaves_no_engine")
