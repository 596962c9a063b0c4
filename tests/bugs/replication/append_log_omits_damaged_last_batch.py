# flags: long 0.2.0 0.3.0
"""`force-new-group --append-log` exits with 0, and omits an acknowledged commit of a source of release 0.2.0.

Trigger: the last batch of the source, the commit's only remaining copy, is damaged. --control omits that.
Cause: that release writes no end marker, so the batch is indistinguishable from a torn write.
"""
import os

from consensus_support import (IS_CONTROL, check_equal, corrupt_log_entry, create_payments_table, execute_sql,
                               exit_with_result, open_group, read_payment_notes, run_command)

with open_group(0) as group:
    source, founder, _ = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_payments_table(group)
    # The founder writes an end marker, so only the source can cause a refusal.
    founder.stop_server()
    founder.executable = os.environ["TALLYDB_0_3_0"]
    founder.start_server()
    group.wait_for_nodes([founder])
    group.promote_node(source)
    founder.stop_server()
    connection = group.connect()
    for note in ("first payment", "last payment"):
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [note])
    for node in nodes:
        node.stop_server()
    if not IS_CONTROL:
        corrupt_log_entry(source, b"last payment")
    for path in source.directory.glob("durable_point*"):
        path.unlink()  # It can reveal the loss too.

    arguments = ["force-new-group", "--data-dir", founder.directory, "--confirm",
                 "--append-log", source.directory]
    result = run_command(*arguments, check=False)
    print(result.stdout, result.stderr)
    check_equal("exit code of force-new-group", result.returncode, 1)
    check_equal("the error names the source's end marker",
                f"{source.directory} has no usable end marker" in result.stderr, True)
    if IS_CONTROL:
        run_command(*arguments, "--accept-missing-end-marker")
        founder.start_server()
        check_equal("payments of the new group", read_payment_notes(founder),
                    ["first payment", "last payment"])
exit_with_result()
