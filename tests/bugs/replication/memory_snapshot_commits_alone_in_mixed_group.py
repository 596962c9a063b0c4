# flags: open long guest race 0.2.0
"""An upgraded primary that returns to a memory snapshot before any election acknowledges a commit that its 0.2.0 replicas lack."""
import runpy
import sys
from pathlib import Path

sys.argv.append("--without-election")
runpy.run_path(str(Path(__file__).with_name("memory_snapshot_diverges_in_mixed_group.py")))
