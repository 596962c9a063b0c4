# flags: long
"""As seeded_primary_discards_last_engine_of_other_zone.py, but the other full voter of zone a is down too, so only log-only voters have the entries.

See journal/decisions/copies-in-two-zones.md. The bug does not show if a log-only voter wins an election. --control keeps the first primary.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--founder-is-down")
runpy.run_path(str(Path(__file__).with_name("seeded_primary_discards_last_engine_of_other_zone.py")))
