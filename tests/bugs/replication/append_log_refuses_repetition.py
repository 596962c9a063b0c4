# flags: long
"""After one of its last syncs has failed, a repetition of `force-new-group --append-log` is refused.

Cause: the log already ends with the membership of the new group, of which the source is no member. --control injects no error.
Needs strace.
"""
import itertools
import shutil
import signal
import subprocess
import tempfile

from audit_support import EXECUTABLE
from consensus_support import (IS_CONTROL, check_equal, create_payments_table, execute_sql, exit_with_result, open_group,
                               read_payment_notes, run_command)

with open_group(4, ["election_timeout_ms=3000"]) as group:
    create_payments_table(group)
    primary = group.find_primary()
    recent_node, lagging_node, lost_node = [node for node in group.nodes if node is not primary]
    read_payment_notes(lagging_node)
    lagging_node.stop_server(signal.SIGTERM)
    execute_sql(group.connect(), "INSERT INTO payments VALUES ('first_payment')")
    primary.stop_server()
    lost_node.stop_server()
    recent_node.stop_server(signal.SIGTERM)
    for sync_number in itertools.count(1):
        with tempfile.TemporaryDirectory() as directory:
            founder_directory = shutil.copytree(lagging_node.directory, f"{directory}/node", ignore=shutil.ignore_patterns("*.sock"))
            arguments = ["force-new-group", "--data-dir", founder_directory, "--confirm", "--append-log", recent_node.directory]
            injection = [] if IS_CONTROL else ["strace", "-f", "-o", "/dev/null", "-e", f"inject=fdatasync:error=EIO:when={sync_number}"]
            if subprocess.run([*injection, EXECUTABLE, *arguments], capture_output=True, check=False).returncode == 0:
                break
            result = run_command(*arguments, check=False)
            check_equal(f"exit code of the repetition, sync_number={sync_number}, stderr={result.stderr!r}", result.returncode, 0)
            if result.returncode != 0:
                break
exit_with_result()
