# flags: open long 0.4.0
"""Before the finalization of an upgrade from 0.4.0, COMMIT PREPARED of 500 MB stops all commits for seconds on volumes of 125 MiB/s (C8).

Cause: the replicas verify their files before the commit only from group format 5. --control runs `upgrade finalize` first.
"""
import runpy
from unittest import mock

import limits_support
from unfinalized_limits_support import UnfinalizedGroup

with mock.patch.multiple(limits_support, IS_CONTROL=False, LimitedGroup=UnfinalizedGroup):
    runpy.run_module("large_prepare_decision_stalls_commits")
