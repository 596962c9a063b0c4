# flags: long
"""A majority continues after the loss of the primary during a seed, once the former engine is restored."""
import runpy
import sys

sys.argv += ["--three-full-voters"]
runpy.run_module("primary_loss_during_seed_leaves_no_engine")
