# flags: long 0.2.0
"""`force-new-group` on a survivor of release 0.2.0 exits with 0 and no warning, without an acknowledged
commit. The same directory is refused as the source of --append-log, but runbooks.md selects it for step 2.

Trigger: the survivor's last batch, which it has not applied yet, is damaged. --control omits the damage.
Cause: InspectAndForce (src/cli/force_new_group_command.cc) requires an end marker only of the source.
"""
import concurrent.futures
import os
import signal
import time

from consensus_support import (IS_CONTROL, check_equal, corrupt_log_entry, create_payments_table, execute_sql,
                               exit_with_result, open_group, read_payment_notes, require_result, run_command)

with open_group(0, ["election_timeout_ms=2000"]) as group:
    primary, survivor, lagging_node, paused_node = nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_payments_table(group)
    group.promote_node(primary)
    lagging_node.stop_server()
    connection = group.connect()
    execute_sql(connection, "INSERT INTO payments VALUES ('first payment')")
    paused_node.process.send_signal(signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        commit = executor.submit(execute_sql, connection, "INSERT INTO payments VALUES ('last payment')")
        time.sleep(0.3)  # The survivor stores and acknowledges the entry.
        survivor.process.send_signal(signal.SIGSTOP)
        paused_node.process.send_signal(signal.SIGCONT)
        require_result(commit.exception() is None, "the last payment was not acknowledged")
    for node in nodes:
        node.stop_server()
    if not IS_CONTROL:
        corrupt_log_entry(survivor, b"last payment")

    arguments = ["force-new-group", "--data-dir", survivor.directory, "--confirm"]
    result = run_command(*arguments, check=False)
    if IS_CONTROL and result.returncode != 0:
        result = run_command(*arguments, "--accept-missing-end-marker")
    print(result.stdout, result.stderr)
    if result.returncode == 0:
        survivor.executable = os.environ["TALLYDB"]
        survivor.start_server()
        check_equal("payments of the new group", read_payment_notes(survivor),
                    ["first payment", "last payment"])
    else:
        # The second message appears if the survivor has applied the entry.
        expected_messages = ("no usable end marker", "the engine needs entries")
        check_equal("the error names the loss",
                    any(text in result.stderr for text in expected_messages), True)
exit_with_result()
