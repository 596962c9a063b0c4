# flags: long guest race
"""A replica that has missed the forgotten commit confirms the stale read of a primary that has returned to a memory snapshot."""
import runpy
import sys
from pathlib import Path

sys.argv.append("--lagging-witness")
runpy.run_path(str(Path(__file__).with_name("memory_snapshot_primary_confirms_stale_read.py")))
