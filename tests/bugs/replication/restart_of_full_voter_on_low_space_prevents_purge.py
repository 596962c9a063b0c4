# flags: long
"""Beside log-only voters, a full voter that restarts with little disk space never purges its log."""
import runpy
import sys

sys.argv += ["--full-voter"]
runpy.run_module("restart_on_low_space_prevents_purge")
