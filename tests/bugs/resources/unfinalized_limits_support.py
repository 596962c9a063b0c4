"""A LimitedGroup that release 0.4.0 has founded, and whose upgrade is not finalized. --control finalizes it."""
import os
import signal
from unittest import mock

import limits_support
from limits_support import EXECUTABLE, IS_CONTROL, LimitedGroup, run_command, wait_until


class UnfinalizedGroup(LimitedGroup):
    def create_nodes(self):
        with mock.patch.object(limits_support, "EXECUTABLE", os.environ["TALLYDB_0_4_0"]):
            super().create_nodes()
        for node in self.nodes:
            node.stop_server(signal.SIGTERM)
        for node in self.nodes:
            node.start_server()
        wait_until(lambda: all(map(self.can_connect, self.nodes)), "the upgraded nodes serve")
        if IS_CONTROL:
            run_command(EXECUTABLE, "upgrade", "finalize", "--data-dir", self.wait_for_primary().directory)
