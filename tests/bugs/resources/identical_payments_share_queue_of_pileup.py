# flags: open long race
"""Payments to unlocked rows wait behind a pile-up whose statements have the same text and arguments, because a setting selects the row.

Cause: StatementAdmission classifies a statement before it runs, so it cannot know the row. --control has no pile-up.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--setting")
runpy.run_path(str(Path(__file__).with_name("queued_payments_to_unlocked_rows_time_out.py")), run_name="__main__")
