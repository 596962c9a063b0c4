"""An only voter starts on a file copy of its running process that has overwritten its directory, and loses an acknowledged commit.

Cause: the file `origin` was renewed only at a start, and a restore in place keeps its inode. --control restarts the node after the copy.
"""
import shutil
import signal

from consensus_support import (IS_CONTROL, check_equal, commit_payment, create_payments_table, exit_with_result, open_group,
                               read_payment_notes, wait_until)

for stop_signal in (signal.SIGTERM, signal.SIGKILL):
    with open_group(1) as group:
        node = group.nodes[0]
        create_payments_table(group)
        node.send_signal(signal.SIGSTOP)
        copy_path = node.copy_directory()
        node.send_signal(signal.SIGCONT)
        if IS_CONTROL:
            node.stop_server()
            node.start_server()
        commit_payment(group, "acknowledged")
        if stop_signal == signal.SIGKILL:
            wait_until(lambda: (node.directory / "origin").read_bytes() != (copy_path / "origin").read_bytes(), 10)
        node.stop_server(stop_signal)
        for name in ("engine", "log"):
            shutil.rmtree(node.directory / name)
        shutil.copytree(copy_path, node.directory, dirs_exist_ok=True)
        node.start_server()
        wait_until(lambda: "member confirm" in group.get_status_text(node) or node.query_rows("SELECT 1"))
        check_equal(f"answer of the copy after {stop_signal.name}", read_payment_notes(node, 1), None)
        node.confirm_directory()
        check_equal("answer after `member confirm`", read_payment_notes(node), [])
exit_with_result()
