# flags: open long
"""An only voter cannot be restarted while the file system of its state directory hangs, although its data volume is healthy. It ignores SIGTERM.

Trigger: the state directory, by default in the home directory, is frozen, as a network file system is during an outage.
Promise: journal/decisions/commit-record.md: a missing or unwritable record never prevents a start. Release 0.4.0 uses only its data directory.
Cause: the node shuts down, but the kernel does not end a process while its thread for the record waits for a frozen file system.
--control does not freeze the file system.
"""
import os
import signal
import subprocess
import time

from consensus_support import IS_CONTROL, check_equal, commit_payment, create_payments_table, exit_with_result, open_group, wait_until

with open_group(0) as group:
    state_directory, volume_path = group.root / "state", group.root / "volume"
    state_directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", volume_path, "16M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", volume_path, state_directory], check=True)
    os.environ["XDG_STATE_HOME"] = str(state_directory)
    node = group.create_node()
    group.found_group([node])
    create_payments_table(group)
    try:
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", state_directory], check=True)
        commit_payment(group, "during the outage")
        time.sleep(1)
        node.send_signal(signal.SIGTERM)
        check_equal("the node exits within 15 s of SIGTERM", bool(wait_until(lambda: not node.is_running(), 15)), True)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", state_directory], capture_output=True)
        node.stop_server()
        subprocess.run(["umount", "-l", state_directory], check=True)
exit_with_result()
