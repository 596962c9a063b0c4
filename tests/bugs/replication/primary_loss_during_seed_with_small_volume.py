# flags: long
"""The last other engine stays although its seed needs the space."""
import runpy
import sys

sys.argv += ["--small-volume"]
runpy.run_module("primary_loss_during_seed_leaves_no_engine")
