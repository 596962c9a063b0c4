# flags: long 0.2.0 0.3.0
"""`force-new-group --append-log` must refuse a source that ran release 0.3.0 and then returned to
release 0.2.0, which does not update log/end_marker. --control omits the upgrade and the return.
"""
import os
import signal

from consensus_support import (IS_CONTROL, check_equal, corrupt_log_entry, create_payments_table, execute_sql,
                               exit_with_result, open_group, read_payment_notes, require_result, run_command)

with open_group(0) as group:
    source, founder, _ = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_payments_table(group)
    for variable_name in () if IS_CONTROL else ("TALLYDB_0_3_0", "TALLYDB_0_2_0"):
        source.stop_server(signal.SIGTERM)
        source.executable = os.environ[variable_name]
        source.start_server()
        require_result(read_payment_notes(source) == [], f"the source does not run {variable_name}")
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
    corrupt_log_entry(source, b"last payment")
    for path in source.directory.glob("durable_point*"):
        path.unlink()  # It can reveal the loss too.

    result = run_command("force-new-group", "--data-dir", founder.directory, "--confirm",
                         "--append-log", source.directory, check=False)
    print(result.stdout, result.stderr)
    check_equal("exit code of force-new-group", result.returncode, 1)
    check_equal("the error names the source's end marker",
                f"{source.directory} has no usable end marker" in result.stderr, True)
exit_with_result()
