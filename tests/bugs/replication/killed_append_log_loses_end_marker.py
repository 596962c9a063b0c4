# flags: long
"""After SIGKILL at one sync of `force-new-group --append-log`, its repetition reports that acknowledged commits can be lost, and is refused.

Since 504414db, an interrupted command can be repeated. Requires strace, which sends the signal. --control sends none.
Cause: Log::CreateSegment installs the manifest before the end marker. Log::ReadEndMarker takes the previous segment's marker for a lost one.
"""
import signal
import subprocess

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, commit_payment, create_payments_table, exit_with_result, open_group, run_command

with open_group(0, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.executable = EXECUTABLE
    group.found_group(nodes)
    create_payments_table(group)
    survivor, source = [node for node in nodes if node is not group.find_primary()][:2]
    survivor.stop_server(signal.SIGTERM)
    commit_payment(group, "later")
    for node in nodes:
        node.stop_server()
    saved_directory = survivor.copy_directory()
    arguments = ["force-new-group", "--data-dir", survivor.directory, "--append-log", source.directory, "--confirm"]
    refusals = {}
    for system_call in ("fsync", "fdatasync"):
        for sync_number in range(1, 40):
            survivor.restore_directory(saved_directory)
            injection = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={system_call}", "-e", f"inject={system_call}:signal=KILL:when={sync_number}"]
            if not IS_CONTROL and subprocess.run([*injection, EXECUTABLE, *arguments], capture_output=True).returncode == 0:
                break
            result = run_command(*arguments, check=False)
            if result.returncode != 0:
                refusals[system_call, sync_number] = result.stderr.replace(str(survivor.directory), "DIR")[:90]
    check_equal("refused repetitions", refusals, {})
exit_with_result()
