# flags: long
"""A primary with a budget of 512 MB refuses DDL with 53200 after small transactions, although none is open.

Cause: the statement caches counted the text of a statement, and not its plans.
--control has a budget of 2048 MB.
"""
import subprocess
import sys
from pathlib import Path

memory_mb = "2048" if "--control" in sys.argv else "512"
result = subprocess.run([sys.executable, Path(__file__).parents[1] / "checkers/check_constraints.py", "--isolation", "mixed",
                         "--memory-mb", memory_mb], capture_output=True, text=True)
if "errors.OutOfMemory" in result.stderr:
    print(f"FAIL a statement was refused with memory_mb={memory_mb}: {result.stderr[-400:]}")
    sys.exit(1)
if result.returncode != 0:
    raise RuntimeError(f"check_constraints.py failed: {result.stdout[-2000:]!r} {result.stderr[-2000:]!r}")
