# flags: long
"""For one election timeout after a voter's exit, `status` lists it as down, and still says that the group survives another failure.

A script that stops or erases one node after another, and waits for that sentence in between, therefore stops the group.

Promise (zones.md, Status): `status` prints what the group survives now, and a voter does not count if it is down.
Cause: the tolerance is the primary's, which counts a voter until one election timeout after its last response. The command does not compare it
with its own refused connection. --control waits for two election timeouts.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

TOLERANCE_TEXT = "survives the failure of any one machine"

with open_operated_group() as group:
    group.found_group(4)
    primary = group.get_primary()

    def get_status_text():
        return run_tallydb("status", "--data-dir", primary.directory).stdout

    require_result(wait_until(lambda: TOLERANCE_TEXT in get_status_text()), "the new group tolerates no failure")
    next(node for node in group.nodes if node is not primary).stop_server(signal.SIGTERM)
    time.sleep(2 if IS_CONTROL else 0)
    status_text = get_status_text()
    print(status_text)
    require_result(" down " in status_text, "status lists no node as down")
    exit_with_verdict(TOLERANCE_TEXT in status_text and "one of four voters is listed as down, but status reports the tolerance of another failure")
